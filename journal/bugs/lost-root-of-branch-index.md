# A lost root of the branch index hid its shards

- **Found by** a review of the branch index. A test confirmed it.
- **Symptom.** After the store lost the root, an incomplete listing let a purge miss branches, even those created after the sweep had stored a new root.
- **Cause.** Only the root's flag revealed the shards. The new root had no flag, while nodes that had seen the old one kept adding entries to shards.
- **Fix.** Shard 0 is stored before any other, and is read with the root. Either reveals all shards.
  Reading all 64 for every namespace was rejected, since most have no branch.
- **Cost.** One more GET for each namespace that a collection visits, and for a node's first branch of a sharded source.
- **Test.** `lost_root_of_the_branch_index_hides_no_shard`.
- **What remains.** Until the next sweep, only a listing shows the entries of the lost object itself. That is the state of a
  [branch of 0.2.0](loss-incomplete-listing.md#what-no-node-can-detect).
