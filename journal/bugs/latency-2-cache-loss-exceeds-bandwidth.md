# A cache loss on 300 nodes fails queries

- **Found by** the [benchmark on 300 machines](../full-scale-version-2.md#why-the-cache-loss-misses).
- **Symptom.** On 0.2.0, up to 0.45% of the queries failed, and the p99 reached 772 ms.
- **Cause.** One node's link carries a namespace's cold queries. At 1M rows, it sufficed for 15 a second. The failures of smaller namespaces in one run are unexplained.
- **Still open.** No fix was tried after 0.2.0. It would spread those queries over idle nodes. The [scan of all codes](whole-scan-delays-queries.md) has since added bytes to a cold query.
- **Test.** `cache_loss_exceeds_limits.py` is an expected failure, on one node with a link of 10 MB/s.
