# Stemming a long word took quadratic time

- **Found by** the independent tests of clients and of resource limits.
- **Symptom.** A word of 2 MB held a write or merge thread for minutes, and other tenants got 429.
- **Cause.** The stemmer copies the word for each replaced letter, and ran before the check of `max_token_length`.
- **Fix.** A word above 1,024 bytes is not stemmed, so the length check drops it.
- **Rejected.** Checking `max_token_length` first: a word of 42 bytes may have a stem of 39, which stored indexes have.
- **Cost.** A word that shrank from over 1,024 bytes to 254, such as one with 400 tatweels, no longer gives a token.
- **Test.** `long_word_is_dropped_without_stemming` in `crates/coldtier-index/tests/index/query/text_matching.rs`.
