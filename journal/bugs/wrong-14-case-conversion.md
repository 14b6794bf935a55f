# Case conversion missed a final sigma and the Turkish I

- **Found by** the independent test of keyword and filter results.
- **Symptom.** The prefix `ΠΡΟΣ` missed `ΠΡΟΣΟΧΗ`. With `language: turkish`, `istek` missed `İstek`, and `ısı` missed `Isı`.
- **Cause.** `str::to_lowercase` gives `ς` at the end of any string, and knows no language.
- **Fix.** A prefix has both forms of sigma. The revision `turkish_v2` converts `I` to `ı` and `İ` to `i`.
- **Cost.** `turkish_v2` needs format version 3. An existing index keeps its tokens until its `language` is set to that name.
- **Test.** `prefix_matches_both_forms_of_sigma` in `crates/coldtier-index/tests/index/query/text_matching.rs`. The API test
  `turkish_capital_letters_follow_the_revision_of_the_index`.

## Existing indexes

An automatic rebuild would change the results of a correct program. In `turkish_v1`, `id` finds `ID` and `api` finds `API`. In `turkish_v2` they must not, since those are `ıd` and `apı`.
A `delete_by_filter` with a negated token filter would then delete more rows, from a time that no client chose. No index can give both results, so the owner of the data names the revision.

A query of a `turkish_v1` index instead adds the rows that the index misses. It looks up the tokens of each word's capitalized and uppercase forms, and tokenizes those rows again.
The tokens alone would be wrong, since a stored `sik` may come from `SIK` or `sik`. That costs a round for the rows. Earlier matches remain.
The test is `first_turkish_revision_ignores_case`.

## Mixed case and highlights

- **Found by** a review of the above. `bilgi` missed `bilgİ`, and no highlight marked a word that only the revised tokenizer matches.
- **Cause.** A word with `n` letters `i` and `ı` has `2^n` stored tokens, of which the query looked up four.
- **Fix.** It looks up every combination of the first three such letters, and scans the dictionary from there for the others. A highlight also tries the revised token of each word.
- **First attempt.** The test compares both revisions on words in random case. It showed that a prefix also needs the inflections of its own stem.
- **Test.** `first_turkish_revision_ignores_mixed_case`.
