# The warm p99 on 300 nodes exceeds 50 ms

- **Found by** the [benchmark on 300 machines](../full-scale-version-2.md#the-network-sets-the-warm-p99).
- **Symptom.** On 0.2.0, the p99 was 67 ms, and 149 ms on the busiest namespace of 1M rows.
- **Cause.** Most of the 67 ms came from the slow links of two load generators. The 149 ms are the product's, and their cause was not isolated.
- **Still open.** No fix was tried, and the benchmark was not repeated.
- **Test.** None, since one machine cannot carry that load.
