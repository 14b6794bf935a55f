# A folded Turkish index of 0.2.0 missed inflections in capitals

- **Found by** an independent test that compared 5,000 random queries on indexes of 0.2.0 and of the latest revisions.
- **Symptom.** With `turkish_v1`, `stemming` and `ascii_folding`, `çiçek` missed `ÇİÇEĞİ`.
- **Cause.** A query stems each stored token again to see whether it is an inflection. Folding had removed the `ğ` that the stemmer needs.
- **Fix.** In a folded index, every token with the stem's start and an `i` is a candidate. The rows' text then decides.
- **Test.** `first_turkish_revision_finds_a_folded_inflection_in_capitals`.

**Still open** until the index is [rebuilt](wrong-14-case-conversion.md#existing-indexes). The first two have expected failures in `earlier_indexes.rs`.

- `turkish_v1` stores `İ` in three bytes, so it drops a long word in capitals. Only a scan of all text would find it.
- `code_v2` has no token for the bare word between two symbols if it is a stop word, so the prefix `th` misses `$the++`.
- The same test showed rarer misses, which were not analyzed: with stop words, BM25 of `@if#` missed `if#`; and `#kitaplar#` missed `#KiTaPlar#`.
