# A Chinese prefix lost its last character pair

- **Found by** the independent test of keyword and filter results.
- **Symptom.** The prefix `数据库` matched `仓库里的主数据`.
- **Cause.** `find_last_word` skipped overlapping pairs, so after an odd count it returned one character, and the pair that ended there was dropped.
- **Fix.** The last word is the first token that ends last, which is the last pair.
- **Rejected.** Requiring the last pair exactly: the last Thai grapheme of a prefix may still lack its marks.
- **Cost.** None.
- **Test.** `prefix_requires_each_character_pair` in `crates/coldtier-index/tests/index/query/text_matching.rs`.
