# `code_v1` missed the parts of Korean identifiers

- **Found by** the independent review of the fixes of queries.
- **Symptom.** In a `code_v1` index, `사용자_id` missed `사용자_id_list`. It matched before the fixes of identifiers.
- **Cause.** The filter took a compound token in a script without spaces for a character pair, and required it. Only later revisions emit pairs.
- **Fix.** In `code_v1`, every compound token is a whole identifier.
- **Cost.** None.
- **Test.** `the_first_code_revision_matches_the_parts_of_any_script`.
