# With stemming, a prefix missed its words

- **Found by** the independent tests of keyword results and of clients.
- **Symptom.** `copy` missed `copyright`, `serializ` missed `serialization`, and `using` matched `user`.
- **Cause.** The stem of the prefix was compared with the start of stored stems, which may be shorter than the prefix.
- **Fix.** A row matches if it has the same stem, or a stem or unstemmed word that starts with the prefix. The index gives the rows with a stem that
  such a word can have (`text/prefix.rs`), and their text is verified. The endings of each language come from its Snowball algorithm.
- **Rejected.** Accepting every shorter stem: `serializ` would match `serial`. Indexing unstemmed words repairs no stored index. Without the English
  suffix rule, `instal` would verify each row with `in`.
- **Cost.** A stemmed prefix may take further rounds, in BM25 too. Languages other than English verify the rows with any shorter stem. Arabic, Greek
  and Tamil verify all rows, since their stemmers rewrite the start of a word.
- **Regression.** That took up to 413 ms. A segment of version 3 therefore has a key for each word that stemming changes, and a prefix scans those.
  It costs a posting for each such word of a row. `stemmed_prefix_reads_no_rows` checks it, and each test of that file compares versions 2 and 3.
- **Test.** `each_prefix_of_a_stemmed_word_finds_it` and `stemmed_prefix_matches_its_stem_and_its_continuations_only` in
  `crates/coldtier-index/tests/index/query/text_matching.rs`.
