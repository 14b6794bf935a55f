# A prefix missed a stemmed stop word between two symbols

- **Found by** the independent test of [dropped words](turkish-capitals-changed-dropped-words.md).
- **Symptom.** In a `code` index of 0.2.0 with `stemming` and `remove_stopwords`, the prefix `bein` missed `$being++`.
- **Cause.** The search scanned the keys that start with `$bein`, but the only key is the stem `$be`.
- **Fix.** The prefixes with a symbol also get their stem candidates.
- **Test.** `second_code_revision_finds_a_stemmed_stop_word_between_two_symbols_by_a_prefix`.
