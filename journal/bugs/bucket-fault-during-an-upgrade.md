# During an upgrade, a node that could not write to one bucket stayed a member

- **Found by** the independent review of the test of buckets.
- **Symptom:** the writes to that node's namespaces in the bucket failed for as long as the fault lasted.
- **Cause:** 0.2.0 members answer `TestBucket` with 501, which counted as a failed write, so the fault looked shared. A 0.2.0 coordinator also evicts no member that answers.
- **Fix:** the majority is one of the members that know the test, and the node requests its own removal.
- **Rejected:** counting a 501 as a success. In an outage of the bucket, every upgraded node would leave.
- **Open:** the first upgraded node has no other one to compare with. No request makes a 0.2.0 node write to a chosen bucket without changing a namespace.
- **Tests:** `node_that_alone_cannot_write_to_another_bucket_leaves_during_an_upgrade`, `shared_fault_of_another_bucket_evicts_nobody_during_an_upgrade`.
  The expected failure is `first_upgraded_node_leaves_if_it_alone_cannot_write_to_another_bucket`.
