# Short codes missed the neighbors of a rare topic

- **Found by** the independent test of answers and clients.
- **Symptom.** On 440,000 rows of 768 dimensions, each with a rare topic, recall@10 was 0.64 to 0.88. Format version 4 had 0.98, and 0.4.0 0.96. No release had the bug.
- **Cause.** A [short code](../short-codes.md) has only the principal axes, and its estimate assumes that the other directions bring a row as near as those do. A search used them unless the axes omitted unusually much of the query.
  But if every row has a rare topic, the omitted share of such a query is the usual one, and that part decides its neighbors.
- **Fix.** Every probed cluster is read with its full codes, and short codes are no longer stored. The axes first remained for the denoised estimates, which had [the same kind of bug](denoised-estimates-miss-weak-topics.md).
- **Cost.** By the figures of the short codes, a scattered query reads 44% to 51% more bytes, in half the requests. The 20M-row figures were measured with short codes.
- **Tests.** `recall_holds_if_every_row_has_a_rare_topic_outside_the_axes` had 0.908 against its limit of 0.95. `tests/faults/recall_is_low_for_rare_topic_with_short_codes.py` is the original case. It now has 0.997 and 0.991 (one run), and is too slow for CI.
  The assertions on the bytes of short codes left with them. Every assertion on recall remains.

| Option | Why it was not built |
|---|---|
| A lower limit on the omitted share | It does not separate these queries from ordinary ones |
| A margin for the omitted directions | A rare topic has a cosine near 1 there, so a sound margin admits nearly every row |
| Dropping short codes if the build's sample queries lose recall | It misses a minority of rows, as the earlier calibrations did |
| Checking the found neighbors against their short codes | It sees only the topics with a row in a cluster of full codes, and takes a further round |
