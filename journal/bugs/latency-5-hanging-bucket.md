# With one hanging bucket, a forwarded query failed after two timeouts

- **Found by** calculation, in the [work on outages](../storage-outage.md).
- **Symptom:** the 503 took up to 3 s instead of 2.
- **Cause:** the owner failed after 1.4 s. The forwarder's lease was fresh, so it took the fault for the owner's own, and the successor waited another 1.4 s.
- **Fix:** once a forwarded read has taken 500 ms, the forwarder probes its idle buckets. The owner's 503 names the bucket. The successor is still asked,
  but the forwarder returns the 503 as soon as that bucket has been silent for itself too.
- **Rejected:** treating the 503 as final, which fails the queries of an owner that alone lacks the bucket. A probe after the 503 leaves too little time to tell a slow bucket from a hanging one.
- **Cost:** with several buckets, up to two GETs a second for each idle bucket while a node has a slow forwarded read. An owner of 0.2.0 names no bucket.
- **Tests:** `forwarded_queries_fail_within_two_seconds_if_one_bucket_hangs`, `forwarded_queries_succeed_if_a_bucket_hangs_for_the_owner_alone`.
  The expected failure is `query_to_an_older_owner_fails_within_two_seconds_if_one_bucket_hangs`.
