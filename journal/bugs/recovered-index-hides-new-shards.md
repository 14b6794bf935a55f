# After the recovery of a sharded index, each new branch looked like a loss

- **Found by** the independent test of the fixes of storage.
- **Symptom.** Each further branch stopped the source's collection, and its next purge scanned the store for 46 s.
- **Cause.** The node remembered that the index had shards, and stored entries in shards that neither the new root nor shard 0 revealed.
- **Fix.** Before it creates a shard, a node reads shard 0, and stores the entry there if that is absent.
- **Cost.** One more round trip for the branch operations that create one of a source's 64 shards.
- **Test.** `branches_after_the_recovery_of_a_sharded_index_start_no_scan`.
