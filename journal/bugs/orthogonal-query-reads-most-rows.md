# A query that is nearly orthogonal to all rows reads most of them

- **Found by** the independent test of the query fixes.
- **Symptom.** On 2.2M rows of 768 dimensions, `ANN` along one dimension of low variance took 18 s, or got a 503 at its deadline. The answers that arrived were right. The scan in batches did not introduce this.
- **Cause.** The distances differ by less than the error of a code, so no estimate excludes a row.
- **Cause of the 503.** Each pass scored 131,072 scattered rows, and so read much of the segment again.
- **Fix.** If a second such pass is due, the search scores all remaining rows in their stored order. On 2.2M `i8` rows on a busy machine, the 503 at 30 s became the exact result in 16 s. `kNN` took 8 s.
- **Cost.** A query that needs only two passes now scores every row.
- **Still open.** The query reads most rows. A limit on the scored rows would give up its recall, and finer codes are a new format.
- **Tests.** `query_that_is_nearly_orthogonal_to_all_rows_takes_few_passes`, and the expected failure `query_that_is_nearly_orthogonal_to_all_rows_reads_few_vectors`.
