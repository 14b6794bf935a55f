# A folded Turkish index of 0.2.0 missed inflections in capitals

- **Found by** an independent test that compared 5,000 random queries on indexes of 0.2.0 and of the latest revisions.
- **Symptom.** With `turkish_v1`, `stemming` and `ascii_folding`, `çiçek` missed `ÇİÇEĞİ`.
- **Cause.** A query stems each stored token again to see whether it is an inflection. Folding had removed the `ğ` that the stemmer needs.
- **Fix.** In a folded index, every token with the stem's start and an `i` is a candidate. The rows' text then decides.
- **Test.** `first_turkish_revision_finds_a_folded_inflection_in_capitals`.

Three more misses are fixed at query time, since a rewrite keeps the revision of an index. Their tests are in `earlier_indexes.rs`.

| Miss | Fix | Cost on such an index |
|---|---|---|
| `renk` missed `RENKLARI`, whose key is no inflection by the stemmer's rules | Every key with the stem's start is a candidate, with or without folding | A short stem reads more rows |
| The prefix `th` missed the stop word in `$the++` | With `remove_stopwords`, a prefix also scans the keys with a leading symbol | Three more key ranges, and their rows |
| `turkish_v1` stores `İ` in three bytes, so it dropped a long word in capitals | A query word that would exceed `max_token_length` in capitals reads all rows | A scan of the text for such a word |

Later fixes cover [a shorter prefix of a dropped word](turkish-capitals-changed-dropped-words.md) and [`@if#`](operand-with-two-symbols.md).
