# Vector queries of large namespaces exceed the latency limits

This also covers known-70, known-72 and known-73. **All four remain open.**

- **Found by** the benchmarks of [10M and 20M rows](../ten-million-rows.md), and the independent test of 1M rows.
- **Symptom.** A cold query exceeds 600 ms from 1M rows, and warm CPU time is linear in the rows. An unrelated vector takes seconds.
- **Cause.** The recall takes a fifth to a quarter of all codes. The estimates of an isotropic query are so noisy that it then scores thousands of rows.
- **Attempts.** [Short codes](../short-codes.md) saved a third of a scattered query's bytes, for twice the requests, and were [withdrawn](short-codes-miss-rare-topics.md). [Denoised estimates](../denoised-estimates.md) halved the bytes and requests of an unrelated vector, and were [withdrawn too](denoised-estimates-miss-weak-topics.md). Those entries have the options that lost.
- **Not attempted:** nearly equal rows, an unfillable `limit.per`, and `full_scan`.
- **Tests.** `vector_search/tests/large_columns.rs` guards the recall. The expected failures of these bugs are unchanged.
