# One Greek word panicked the stemmer

- **Found by** the independent tests of resource limits, of keyword results and of clients.
- **Symptom.** With Greek stemming, a write or query with `αντίθετε` got no answer. A stored one failed every merge.
- **Cause.** rust-stemmers 1.2.0 keeps the end of a slice after it has deleted that slice, and then reads past the word.
- **Fix.** `stem_word` catches the panic and keeps the word unstemmed. No stored index has a token for such a word. The panic hook ignores it, since
  one value could otherwise log half a million backtraces.
- **Rejected.** Another stemmer version may change the stems of other words, which stored indexes have.
- **Cost.** Such a word does not match its other forms.
- **Test.** `word_on_which_the_stemmer_fails_finds_itself` in `crates/coldtier-index/tests/index/query/text_matching.rs`.
