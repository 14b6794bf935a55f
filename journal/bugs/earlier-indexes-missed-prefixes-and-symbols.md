# Indexes of an earlier revision missed a prefix and a symbol

- **Found by** the independent test of answers on indexes of 0.2.0.
- **Symptom.** With `turkish_v1` and stemming, the prefix `İşl` missed `işler`. With `code_v2` and `remove_stopwords`, `ContainsAnyToken a++` missed `$a++`, which BM25 returned without a highlight.
- **Cause.** The variants of a prefix omitted the stems that are shorter than it. Token filters and highlights applied only the [revision of Turkish](wrong-14-case-conversion.md),
  since the token `i` finds `$i++`. That fails if the identifier is a stop word.
- **Fix.** Each spelling of a prefix adds its possible stems. With `remove_stopwords`, a token filter also reads the rows with a leading symbol. A highlight splits text by the latest revision of `code`.
- **Tests.** `first_turkish_revision_finds_a_prefix_beyond_the_stem` and `second_code_revision_finds_a_stop_word_between_two_symbols`.
