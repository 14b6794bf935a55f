# Throttled PUTs of all nodes evicted healthy ones

- **Found by** the independent review of the check for failing writes.
- **Symptom:** while the store answered 93% of all PUTs with SlowDown, seven nodes decided up to seven evictions in 45 s.
- **Cause:** a test write that succeeded after dozens of throttled attempts counted as steady success. A lucky coordinator then took an unlucky node's fault for a local one.
- **Fix:** a period of success restarts whenever most of the node's PUT attempts are throttled, and not only if all are.
- **Cost:** a coordinator that is throttled that heavily evicts no node for failing writes.
- **Test:** `throttled_writes_of_all_nodes_evict_nobody`. At 91% it passed without the fix, so it uses 95%.
