# Concurrent branch operations of one source timed out

**Found by.** The independent test of the storage fixes.

**Symptom.** On a source with 1,300 branches, 2,535 of 3,000 operations from 300 clients got a 503. Even four clients had failures.

**Cause.** The loser of a swap of the branch index read the index while it listed all references, so its ETag was stale after the last page.

**Fix.** The operations of one node share a swap. A loser lists only from its second loss on, and reads the index after the listing.

**Cost.** An operation waits for a running swap of its source on its node. All 3,000 succeed, the slowest in 3.8 s; 0.2.0 took 1.4 s.

**Tests.** `concurrent_branches_on_one_node_share_swaps_of_the_index`. A test of the stale ETag passed without the fix, and was dropped.

## The time still grew with the nodes and the branches

**Found by.** The independent test of operations.

**Symptom.** Of 10,000 operations from 1,000 clients on 12 nodes, the slowest took 3.8 and 6.6 s of its 10 in two runs on a loaded machine. With 0.2.0 it took 1.1 s.

**Cause.** All nodes competed for one object, each swap stored every reference, and a loser listed them.

**Fix.** An index above 256 entries, or one whose swap a node has lost twice, gets a permanent flag. Later entries go to a random one of 64 shards, and no operation lists.
Shards from the start were rejected: a collection reads the index of every branch, and most have none.

**Cost.** A collection of such a source takes 128 more GETs, and its name keeps up to 64 more objects of 8 bytes.
The gain in time is not measured on a release build. In one run of a debug build, all succeeded and the slowest took 4.4 s.

**Test.** `branch_operations_neither_list_nor_store_all_references_of_their_source`.
