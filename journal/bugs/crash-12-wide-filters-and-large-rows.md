# crash-12: wide cold filters and large rows exceeded the memory bound

- **Found by** the independent test of crashes and overload.
- **Symptom.** An uncached `Or` of 3,000 ranges took up to 2.6 GiB. An `ANN` query for the ids of 1,200 rows of 1 MB took 1.3 GiB.
- **Cause.** A round had one copy of a column for each operand. The rows of all hits were read in one round.
- **Fix.** A round has each range once. Hits read their rows in batches of 128 MiB, which subqueries divide.
  These batches and those of scans use the real sizes of the blocks, since the mean misses a cluster of large rows.
- **First attempt.** With only these, the `ANN` query still peaked at 755 MiB, since each segment has its own batch. Large reads now wait once a round has 96 MiB.
- **Cost.** Such a page takes one round for each batch. A round's ranges are sorted.
- **Tests.** `a_round_has_each_range_once`, `large_reads_wait_while_a_round_is_full`, `a_page_of_large_rows_is_read_in_batches`.
