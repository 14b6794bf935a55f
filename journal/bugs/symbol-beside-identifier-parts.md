# A symbol in the operand turned off matching by parts

- **Found by** the independent test of clients and exactness.
- **Symptom.** `$get_user` missed `$get_user_name`, and `count++` missed `row_count++`.
- **Cause.** The token of the whole identifier with its symbol was required.
- **Fix.** That token is only sufficient. Other rows with the parts are verified for the symbol beside the first or last part.
- **Rejected.** Ignoring the symbol: `C++` would match `C`.
- **Cost.** A filter with a symbol may take further rounds. If its word is a stop word, it may read all the text.
- **Test.** `identifier_matches_by_its_parts_and_symbols` in `crates/coldtier-index/tests/index/query/text_matching.rs`.
