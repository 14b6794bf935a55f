# The record of a takeover outlived a permanent shrink

- **Found by** the independent review of [the record](hang-10-takeover-by-isolated-node.md#a-majority-that-has-restarted).
- **Symptom:** a cluster lost two of three nodes for good. At any later time, two new nodes that could not reach the third evicted it.
- **Cause:** the record counted until the cluster had regained more than half of its former size.
- **Fix:** it counts for 24 hours from its modification time in the listing. The sweep then deletes it.
- **Cost:** a majority that restarts over a day later, and still cannot reach the minority, stays outside.
- **Test:** `unreachable_new_nodes_do_not_replace_a_cluster_that_has_shrunk_permanently`.
