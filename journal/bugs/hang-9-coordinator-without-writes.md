# A coordinator whose PUTs failed blocked every eviction

- **Found by** the independent check of request histories.
- **Symptom:** a dead node stayed a member, and the coordinator stayed ready although it could commit nothing.
- **Cause:** health meant a recent read of the map.
- **Fix:** after a failed PUT, a node tests its writes with its proof object, and reports how long they have failed. Peers then choose another coordinator, and test their own writes.
  After 3 s the node is not ready. It is evicted only if a majority can write, and it rejoins once it can store its proof.
- **Cost:** up to two PUTs and DELETEs a second for each node while writes fail.
- **Test:** `coordinator_that_cannot_write_is_evicted_and_blocks_no_eviction`, `write_fault_of_a_majority_evicts_nobody_and_keeps_reads_ready`.

## Another bucket, or only large writes

- **Found by** the independent review of this fix, and the independent check of request histories.
- **Symptom:** a node stayed a ready member although a bucket without the map refused its PUTs, or although its link to the store lost large packets.
- **Fix:** test writes have 10 KiB, and a failed request starts a test of each other bucket. The node then asks its successors, and next all voters, to test that bucket too.
  Only if a majority succeeds for 3 s does it report a write fault, and stay out of the cluster.
- **Rejected:** treating all buckets as that of the map. The outage of one would make every node unready.
- **Cost:** while a bucket fails, up to five test writes in 2 s for each node.
- **Tests:** `node_that_alone_cannot_write_to_another_bucket_is_evicted_until_it_can`, `shared_fault_of_another_bucket_leaves_all_nodes_ready`.
