# After the loss of an index root, the sweep restored no branch reference

- **Found by** the independent test of the fixes to branch references.
- **Symptom.** The bucket lost the root of a sharded branch index, then a reference, then the shards, with sweeps between the losses. Queries of the branch were then a 500.
- **Cause.** The sweep read an index only if it had listed the root, and it stores no new root while the shards have every reference.
- **Fix.** A listed shard counts too.
- **Test.** `sweep_restores_lost_references_after_the_loss_of_the_index_root`.
- **Still open.** If the bucket loses a reference and its index entry between two sweeps, only the branch's own head names the segments.
  To find it, a collection would have to read every head of the bucket, so no fix was attempted. The expected failure is `branch_keeps_its_rows_after_the_loss_of_its_reference_and_the_index`.
