# Copies behind deletions bypassed their queue

- **Found by** a review of [the fix](copies-to-one-destination-block-each-other.md) that caused it.
- **Symptom.** 200 clients each sent an upsert, a deletion and a copy of 4 MB without waiting, to a node with slow swaps and 30 MB/s. 130 copies got a 503.
- **Cause.** A copy found rows in its destination, released its permit and became stale. After the deletion it ran without a permit, so all shared the bandwidth.
- **Fix.** A stale copy without a permit queues again. All 200 succeed.
- **Cost.** Later writes to its destination wait behind it meanwhile.
- **Test.** `copies_behind_deletions_wait_for_bandwidth_and_succeed`.
