# `_cache` missed `_cache_size`

- **Found by** the independent test of keyword and filter results.
- **Symptom.** Token filters missed rows if an identifier of the operand had one part. With stop words, `is_valid` missed `isValid`.
- **Cause.** The parts replaced the whole identifier only if the index had two or more of them.
- **Fix.** They always replace it. If stop words leave fewer than two, the rows are verified with the stop words included.
- **Rejected.** Using the remaining part alone: a delete of `is_valid` would remove `not_valid`, and one of `_a` every row.
- **Cost.** An identifier of stop words only, such as `is_not`, may read all the text.
- **Test.** `identifier_matches_by_its_parts_and_symbols` and `identifier_keeps_the_stop_words_that_make_it_a_sequence` in
  `crates/coldtier-index/tests/index/query/text_matching.rs`.
