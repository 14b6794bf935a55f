# An intermittent outage of all nodes evicted a healthy one

- **Found by** the independent check of request histories.
- **Symptom:** four nodes renewed their leases in a gap of 0.15 s, and evicted the fifth.
- **Cause:** only expired leases counted as a sign of a shared fault.
- **Fix:** a coordinator that has missed a poll of its own in the last 10 s treats the fault as shared too.
- **Cost:** in that case, a node that alone has lost storage is evicted after 10 s instead of 3 s.
- **Test:** `intermittent_outage_of_all_nodes_evicts_nobody`.
