# A backup without a trusted clock

## Problem

A new owner copied the heads whose `LastModified` was after their slot's watermark, and the sweep skipped a head that looked older than its copy. That time is
the wall clock of one server. A bucket that lagged, or a corrected clock, left writes uncopied while `coldtier backup` succeeded. The least watermark also released
shared objects, so one failing namespace blocked the purges of all others.

## Finding changes

Only the last option was built. The costs are computed, for 40M namespaces, 100 nodes and 200 writes a second.

| Option | Why not |
|---|---|
| A clock for each bucket, and a full listing after a backward step | One bad server behind an endpoint, or a step between two readings, stays unseen |
| Comparing every head of a received slot | 800,000 GETs for each failed node |
| A digest of each slot's ETags | One pending write makes all 2,441 heads of its slot suspect |
| A marker object with the ETag of each copied head | A PUT and a DELETE for each copy |
| **An index of the copied ETags for each slot** | A GET and a PUT of 70 KB for each slot every 41 minutes |

An entry states a past fact, so the index needs no compare-and-swap and may be stale. It is written 30 s after a copy, plus 1 s for each entry that it has.
In a small store that is at most one further GET and PUT for each copy, and 64 of each a second on one node. It also has the ETag of the copy,
so the sweep finds a head that the backup has lost, rolled back or corrupted.

A backup of 0.4.0 has no index, so the upgrade compares every head once. That also copies the writes which 0.4.0 has omitted. At 32 reads of 80 ms it takes
about 17 minutes for a node with 400,000 namespaces. New writes are copied meanwhile, but the reported time waits.

## The reported time

Watermarks remain readings of the primary store's clock, and now only serve reports. A recorded time that is over 3 s ahead of a later reading proves a backward step,
but not its size. So all watermarks fall to 1970, the state's id changes, which discards the nodes' progress, and the next two rounds set them again.
The time that `coldtier backup` awaits exceeds every recorded reading, so a smaller step cannot satisfy it either.

The lesser of the store's and the node's clock would be right if either is. It was rejected because one node that is an hour behind would delay `coldtier backup` by an hour.

## Releases

A shared object, or a checkpoint, now waits for the copies of the branches that collection has read: each must reach the version that its head had at the first check,
and use no shared object that the head has dropped. Those two GETs for each branch were already needed for the check of descent.
