# One of two nodes that could not write to the store was never evicted

- **Found by** the independent test of membership, and reproduced by that of its fixes.
- **Symptom:** the writes to that node's namespaces failed for as long as the fault lasted, whichever bucket refused its PUTs.
- **Cause:** a write fault counted as the node's own only if a majority could write, and one of two is none.
- **Fix:** the only other member suffices, as it does for a node that cannot read the map. For a bucket without the map, it tests twice in each comparison,
  so a shared, intermittent fault is as unlikely to evict a node as with three. With real processes, the node left 5 to 7 s after the fault.
- **Rejected:** half of the voters, at any size. The other half would have to take twice its load.
- **Tests:** `one_of_two_nodes_that_cannot_write_is_evicted_until_it_can`, `shared_write_fault_of_two_nodes_evicts_neither`.
  `shared_fault_of_another_bucket_leaves_all_nodes_ready` had expected this bug for one of two nodes. It now has two of two and two of four instead.
