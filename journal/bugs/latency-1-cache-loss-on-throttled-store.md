# A cache loss on a throttling store exceeds 600 ms

- **Found by** the [benchmarks of throttling](../throttling.md).
- **Symptom.** On 0.2.0, namespaces of 50,000 rows had a p99 of 1.3 to 3.5 s. Above the store's limit, 14 to 16% of the queries failed.
- **Cause.** A popular namespace uses its partition's 55 reads a second within 100 ms. The node reacts only to a 503, and the partition then refuses everything for 800 ms.
- **Still open.** No fix was tried after 0.2.0. 8cd5a1e had excluded throttling from the promise, and `docs/guarantees.md` no longer does.
- **Test.** `cache_loss_exceeds_limits.py --throttled` is an expected failure.
