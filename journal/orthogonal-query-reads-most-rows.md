# A query that is nearly orthogonal to all rows reads most of them

- **Found by** the independent test of the query fixes.
- **Symptom.** On 2.2M rows of 768 dimensions, `ANN` along one dimension of low variance took 18 s, or got a 503 at its deadline. The answers that arrived were right. The scan in batches did not introduce this.
- **Cause.** The distances differ by less than the error of a code, so no estimate excludes a row.
- **Not fixed.** A limit on the scored rows would give up the recall of such a query, and finer codes are a new format.
- **Test.** The expected failure `query_that_is_nearly_orthogonal_to_all_rows_reads_few_vectors`.
