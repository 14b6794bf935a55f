# `i++` missed `$i++`

- **Found by** the independent test of keyword and filter results.
- **Symptom.** A token filter for `i++` missed the row, and BM25 ranked it like any `i`.
- **Cause.** The tokenizer emitted only the first symbol of an identifier.
- **Fix.** Filters verify the symbol in the rows that have the word, which repairs stored indexes. The revision `code_v3` emits both tokens, for BM25.
- **Rejected.** Adding the token to `code_v2`: its segments would differ from each other in tokens and lengths.
- **Cost.** `code_v3` needs format version 3.
- **Test.** `symbol_must_be_beside_its_identifier` in `crates/coldtier-index/tests/index/query/text_matching.rs`. The API test
  `a_new_index_has_a_token_for_each_symbol`.

## Existing indexes

The manual of 0.2.0 promises that `code` keeps the revision of an existing index. A rebuild adds tokens, which changes the mean length and so every BM25 score.
A client that repeats `code_v2` in each write would also revert it. So the owner of the data names the revision.

BM25 on `code_v2` instead counts `i++` in the text of the rows that have `$i`, `@i` or `#i`, which costs their read.
The test is `second_code_revision_ranks_by_a_trailing_symbol_after_a_leading_one`.
