# Write faults of two nodes in different buckets left no ready node

- **Found by** the independent test of [the fix for one of two nodes](one-of-two-nodes-cannot-write.md).
- **Symptom.** One node could not PUT to the second bucket, and the other not to that of the map. The first left, and both stayed unready.
  With faults in two buckets without the map, both nodes left and rejoined about every 10 s.
- **Cause.** A node left if the other one passed the test of its faulty bucket, whatever else that one lacked. The last member removed itself too.
- **Fix.** A node that cannot store the map fails such a test, and the last member stays. With real processes, one node then stayed ready in both cases.
- **Open.** A node that cannot store the map stays a member while the coordinator's PUTs to another bucket fail. The failure counts cover all buckets, so the fault looks shared.
- **Tests.** `node_that_cannot_store_the_map_does_not_displace_one_with_another_faulty_bucket`, `member_with_a_faulty_bucket_leaves_unless_it_is_the_last`.
  The expected failure is `node_that_cannot_write_is_evicted_during_a_shared_fault_of_another_bucket`.
