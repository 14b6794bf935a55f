# known-29: the fault of another bucket blocked an eviction

- **Found by** the expected failure `node_that_cannot_write_is_evicted_during_a_shared_fault_of_another_bucket`.
- **Symptom.** While one bucket refused all nodes, a node that could write to no bucket stayed a member, so its namespaces in the working bucket took no writes.
- **Cause.** A coordinator evicts for a write fault only after 3 s of its own successful writes to the map's bucket. A failed PUT in any bucket restarted that time, since the counters did not tell buckets apart.
- **Fix.** Each bucket counts its PUTs, and only those of the map's bucket restart the time.
- **Wrong guess.** I expected two of three nodes that each lack another bucket to stay as well. `writes_resume_if_two_nodes_cannot_write_to_different_buckets` passed before the fix, and now guards that case.
- **What remains.** A node is evicted only in favor of a majority that can write. Of two nodes that each lack another bucket, one stays, and half of the namespaces take no writes. Slots would have to be placed by bucket.
