# `ANN` returned short pages

Found by the independent test of vector search. A page had 8 of 10 rows although 25 matched, and a match was then on no page. `limit.per` took a short list for the end, and also stopped at 10,000 neighbors.

**Cause.** The probe counted replicas as matches, and nothing read further after a short result.

**Fix.** Replicas only weigh a cluster. While neighbors are missing, the [verification](../verified-vector-search.md) doubles the probe by exact match counts, which also covers the rounded counts of the root.
After 10,000 neighbors, `limit.per` removes the rows of full keys by their columns, and searches the remaining matches until the page is full or none is left.
An exact scan was rejected: a query with fewer keys than `total`, which was already complete, would read every vector.

**Cost.** Such a query reads the key columns and its filter again, and runs one more search for each further 10,000 candidates.

**Tests.** `vector_page_is_full_while_matches_remain` and `limit_per_key_continues_beyond_the_deepest_search`.
