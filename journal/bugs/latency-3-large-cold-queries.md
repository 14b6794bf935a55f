# Cold queries of large namespaces exceed 600 ms or five rounds

- **Found by** the benchmarks of 0.2.0.
- **Symptom.** The cold p99 was 513 to 622 ms at 10M rows, and 610 ms in the fleet. A count with a regex that has no literal took 1.9 s at 1M rows.
  [Filters that exclude the nearest rows](../filters.md) averaged up to 6.3 rounds.
- **Cause.** No index narrows that regex, so the query reads every row. Such a filtered search needs further rounds to find its matches.
- **Still open.** No fix was tried after 0.2.0. The fixes of recall added [rounds](wrong-5-dense-groups.md) and [bytes](whole-scan-delays-queries.md).
  Since searches scan all codes, such filters took 3 to 5 rounds in 32 queries of 50,000 synthetic rows. The corpora of 0.2.0 were not measured again.
- **Tests.** `cold_scan_exceeds_latency_limit.py` and `cold_query_reads_all_similar_rows.py` are expected failures. No test has 10M rows, or counts the rounds behind such a filter.
