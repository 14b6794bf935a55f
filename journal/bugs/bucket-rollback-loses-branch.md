# The rollback of one bucket destroyed a branch in another

**Found by** the design of the [holder list](../holder-list.md), which left it open.

**Symptom.** After the source's bucket was rolled back to before a branch, collection deleted the segments of that branch.

**Cause.** Both records of a branch, the checkpoint and the holder list, were in the source's bucket.

**Fix.** With several buckets, the list is in the next one. It has the key of a second member, which the router already sends there. The sweep lists those keys for each slot that has any other.

| Option | Verdict |
|---|---|
| An entry in the branch's bucket | A GET in every bucket for each collection. And if a source and its parent are rolled back together, nothing leads to the branch of that parent |
| Detect the rollback by a counter | Needs a contended swap for each branch, or misses those since the last tick |
| The next bucket, skipped while it is unreachable | Loses the branch if the rollback meets an outage |
| **The next bucket, required** | Chosen |

**Cost.** During a bucket's outage, the previous bucket deletes no segment. Its collections are retried, and its sweep waits 3 s for each slot and does its other work.
The first version waited 60 s, which `hanging_bucket_does_not_delay_the_sweep_of_another` showed. That test now expects the two orphans whose list is unreachable to stay until the outage ends.
A sweep takes one more LIST for each slot that is not empty. No stored record changes.

**Tests.** The last four of `rolled_back_sources.rs`, but for the expected failure.

**Remains.** A rollback to before the upload of a segment takes that segment itself, which only the backup can replace.
