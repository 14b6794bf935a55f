# A slow write filter blocked every write of a node

**Found by:** The independent tests of exactness and of stress.

**Symptom:** `delete_by_filter` with a slow `Regex` on as many namespaces as threads got no response in 25 s, nor did a one-row write
elsewhere.

**Cause:** The commit task applied a write without its deadline or ticket, so nothing cancelled its plan or limited its threads.

**Fix:** The task applies a write under its ticket, and drops it at its deadline or when its client leaves. Expensive filters, conditions
and the widening check have a queue of their own on the throttled pool. A slow write is deferred if it would make an earlier one of its
group expire. Builds stop at their next output.

The ticket alone was rejected: filters in twice as many namespaces as threads would hold every permit that admits a write. So was the queue
of slow queries, which would let reads starve writes.

**Cost:** Expensive filters run at low priority, and wait for each other. The merge of a tail inside a commit still has no ticket.

**Tests:** `write_resources::deadlines::slow_filter*` and `slow_build_ends_at_its_deadline`.
