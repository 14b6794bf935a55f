# `ANN` kept every row at one distance

- **Found by** the independent test of queries.
- **Symptom.** A zero query vector with a large offset took 1 GiB. A search among 900,000 equal vectors took 15 to 20 s.
- **Cause.** Each stage of a page kept all ties until its end, and read the row of each copy.
- **Fix.** Beyond 1,024 surplus ties, a segment keeps the lowest ids. Of the rows with a neighbor's digest, it scores only those.
  A segment from before format version 3 still reads each copy.
- **Tests.** `search_returns_few_of_many_ties`, `search_among_equal_vectors_reads_few_of_their_rows`.
