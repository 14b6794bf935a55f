# Clients' retries keep a link with a deep queue collapsed

- **Found by** `tests/faults/link_overload_meets_targets.py`, with 40 buckets, BBR, queues of 300 ms and four retries. **Open at 5 MB/s.**
- **Symptom.** After a cache loss at 10 MB/s, 0% to 2% of the queries were in time for 25 s, each node opened 290 to 450 connections a second, and a quarter or more of the writes failed. It outlasted the link's repair.
- **Cause.** A deep queue delays first bytes, but short bodies arrive at once. The window saw only bodies, and its target included the inflated latency.
- **Fix.** [The window also follows first bytes](../link-lanes.md). In three runs, 33% to 44% were in time after 25 s, and all within 10 s of the repair.
- **Still open.** In one run at 5 MB/s, 7% of the link was useful, and 77% of the writes succeeded, until the repair. Storage bodies had 2 to 3 MB/s. By estimate the rest is the retries' own bodies, which cross the link twice before the owner refuses them. The entry node would have to refuse them.
- **Tests.** `queue_that_delays_only_first_bytes_keeps_the_limit`. The script at 5 MB/s is an expected failure of `test_overload_recovery.py`.
