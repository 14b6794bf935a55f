# Pages with long keys were refused

- **Found by** the independent review of the fixes of queries.
- **Symptom.** `limit.per` on strings of 2 KB was a 400 for a page of 20 rows. So was an ordering of 10,000 rows by strings of 14 KB. Both worked before the limit on working memory.
- **Cause.** The whole key of every candidate counted as working memory until the query ended.
- **Fix.** `limit.per` needs only equality, so it holds the SHA-256 of a key above 128 bytes. An ordering holds the first 128 bytes, and reads the whole key only where those are equal.
- **Cost.** A hash for each long key. Equal starts may take another round, and over 128 MiB of distinct keys with equal starts are still a 400.
- **Test.** `limit_per_key_does_not_hold_the_long_keys_of_its_candidates`, `an_ordering_holds_only_the_long_keys_with_equal_starts`.
