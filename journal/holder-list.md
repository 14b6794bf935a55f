# The holder list

## Problem

A [checkpoint](checkpoints.md) was the only record of its branch. If the store rolled the source's head back, nothing showed the loss, and collection deleted the branch's segments.
If it lost a page, the scan for its holders relied on listings.

## Options

| Design | Verdict |
|---|---|
| The sweep confirms each branch in its origin's table | Up to 23 hours late, while collection takes 2 minutes. And each of N branches would read a table of N entries |
| A counter in the head, and its copy in a second object | Detects a rollback, but needs a new field and a scan of all heads, which still relies on listings |
| A reference object for each branch, as in version 3 | A LIST in every collection |
| **One object with the id and the holder of each checkpoint** | Chosen |

Collection takes the union of the table and the list. An outdated or surplus entry only costs a read, so the two need no common commit, no stored record changes, and release 0.4.0 ignores the key.

- **The owner writes it, in the background.** It reads the list during the checkpoint's swap, and stores it during the branch's swap. So a branch still takes three round trips, and is not refused for the list.
  Concurrent branches share an update, and a long list is updated less often: 1M branches make 35 MB, every 40 s. Until then, and after a crash until the next sweep, a branch has one record.
- **A search reads a branch's list only if it is about to release something.** Reading each one would double the 50 s of a purge with 10,000 branches.
- **An entry names no segment, and stands in for no checkpoint.** It may be ahead of the head that a collector has read, and its checkpoint may then name other segments.

In a store of several buckets, the list is [in the bucket after that of its head](bugs/bucket-rollback-loses-branch.md).
For the loss of both, `coldtier verify --repair` adds every branch to the lists of its origins, and a restore from the backup adds the holders of the copy.

## Cost

A branch adds at most one GET and one PUT. A collection of segments adds one GET, and another for each branch on which a release depends. The sweep of a source reads its pages twice.

## What remains

A lossless store can get a surplus recovered checkpoint, which stays while its branch uses a shared segment: 6 of 2,000 seeds of the simulation ended with one.
The likely cause is a sweep that imports an entry whose checkpoint was just spilled or removed. It retains no unused segment, and costs a read of that branch in each collection.
`failed_update_of_the_holder_list_leaves_no_surplus_checkpoint` is its expected failure.
