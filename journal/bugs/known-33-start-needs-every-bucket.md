# known-33: no node started while any bucket was unreachable

- **Found by** the review of the known issues.
- **Symptom.** During the outage of one bucket, a node that crashed or was deployed exited after 15 s, so the other buckets lost their nodes in turn.
- **Cause.** The start-up check needed the identity and a test of conditional writes of every bucket.
- **Fix.** After 3 s, each bucket is checked alone. If the only failures are unreachable buckets, the node starts. Such a bucket refuses all requests until a repeated check has passed, so a wrong one is never used.
  A wrong endpoint looks like an outage, so the node joins only if no majority of the members can write to that bucket either.
- **Cost.** Such a start takes up to 6 s longer. A node with a wrong endpoint stays unready instead of exiting.
- **Tests.** `tests/faults/node_starts_during_bucket_outage.py`, also with `--own-fault`, and `unreachable_bucket_is_used_only_after_its_check`.
- **What remains.** A start needs the buckets of `map/` and `store/`, which are the same one with up to four. Without the map's bucket no edit is possible, so a failed node keeps its slots. That needs [consensus over the buckets](../bucket-independence.md), and was not attempted.
