# Concurrent branch operations of one source timed out

**Found by.** The independent test of the storage fixes.

**Symptom.** On a source with 1,300 branches, 2,535 of 3,000 operations from 300 clients got a 503. Even four clients had failures.

**Cause.** The loser of a swap of the branch index read the index while it listed all references, so its ETag was stale after the last page.

**Fix.** The operations of one node share a swap. A loser lists only from its second loss on, and reads the index after the listing.

**Cost.** An operation waits for a running swap of its source on its node. All 3,000 succeed, the slowest in 3.8 s; 0.2.0 took 1.4 s.

**Tests.** `concurrent_branches_on_one_node_share_swaps_of_the_index`. A test of the stale ETag passed without the fix, and was dropped.
