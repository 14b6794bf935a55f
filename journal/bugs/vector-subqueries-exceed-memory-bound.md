# Concurrent vector searches of a very large segment need too much memory

- **Found by** the independent test of the query fixes, on 2.2M rows of 768 dimensions.
- **Symptom.** With a cache of 192 MiB, a request with 16 `ANN` subqueries took the node to 877 MiB, over its bound of 704 MiB. It reached 743 MiB before the scan in batches, and 527 MiB with four subqueries.
  With the default cache the bound held, except for 1,271 MiB in one run on a segment of 0.2.0 during its rewrite.
- **Cause,** from reading the code. The subqueries hold their codes at once. A cache hit reserves no memory, although the cache may then evict it.
- **Not fixed.** Running the subqueries in turn would multiply their rounds, and read uncached codes once for each. That was not tried.
  On 2.2M `i8` rows, 16 joined subqueries took 2.5 to 4 s and one took 0.6 to 0.8 s, so turns would take about four times as long. Two nodes there peaked at 640 and 682 MiB, within the bound.
- **Test.** The expected failure `joined_searches_hold_at_most_one_batch_of_codes`.

Separate uncached queries do run in turn, since one batch fills their namespace's share of the query memory, and those that wait too long get a 429.
The expected failure is `two_uncached_searches_fit_in_the_memory_of_one_batch`.
