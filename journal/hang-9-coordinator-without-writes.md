# A coordinator whose PUTs failed blocked every eviction

- **Found by** the independent check of request histories.
- **Symptom:** a dead node stayed a member, and the coordinator stayed ready although it could commit nothing.
- **Cause:** health meant a recent read of the map.
- **Fix:** after a failed PUT, a node tests its writes with its proof object, and reports how long they have failed. Peers then choose another coordinator, and test their own writes.
  After 3 s the node is not ready. It is evicted only if a majority can write, and it rejoins once it can store its proof.
- **Cost:** up to two PUTs and DELETEs a second for each node while writes fail. The test covers only the bucket of the map.
- **Test:** `coordinator_that_cannot_write_is_evicted_and_blocks_no_eviction`, `write_fault_of_a_majority_evicts_nobody_and_keeps_reads_ready`.
