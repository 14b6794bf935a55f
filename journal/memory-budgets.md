# One tree of memory budgets

## Problem

Queries, commits, bodies, responses, merges and copies each had their own budget, in four crates. Each fitted the bound of the cache plus 512 MiB, but their sum was over 2 GiB.
Large results, patches and bulk writes together took a node with a bound of 768 MiB to 831 to 898 MiB.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Shrink the budgets until their sum fits | 448 MiB over 28 budgets leaves each less than one documented request |
| One queue for all memory | A request holds its body while it waits for working memory, so full stages would deadlock, also across nodes |
| A fixed partition for reads, writes and background work | A node with one kind of load would use a third of its memory |
| **A guarantee for each budget, and a pool from which all borrow** | Chosen. It is `memory.min` and `memory.max` of cgroups, with one level |

The guarantees and the pool add up to the bound, less the process and the minimum of the caches. A queue scales its shares and its reserve to what it can get now.
Inner nodes for reads and writes would add nothing, since no borrower can take a guarantee.

## What the sum does not cover

- An unused budget grants one request of any size. A single permit for such requests would deadlock two nodes that forward to each other, and refusing them would lower documented limits.
- A request larger than a share counts as one share.
- Up to 192 MiB of blocks wait for the cache disk. They are mostly in the memory cache too, and a budget would drop them exactly when cold queries need the disk.
- Connections and fragmentation. The governor still shrinks the caches by the measured resident size.

## Result

`tests/faults/mixed_overload_exceeds_memory_bound.py`, alternately, on four cores of a busy machine. Before is a release build of 0.3.0, and after a development build, so only the peaks compare well.

| | Before | After |
|---|---|---|
| Peak MiB, bound 768 | 842, 838, 831, 898 | 627, 661, 666, 649 |
| Large results served in 40 s | 334, 353, 305, 303 | 255, 247, 176, 244 |
| Bulk writes | 72, 67, 66, 62 | 80, 76, 57, 77 |
| Saves; none failed | 244, 209, 225, 201 | 282, 270, 250, 280 |

**Cost.** Under mixed overload, more large results get a 429. With a cache below 512 MiB, some budgets cannot reach their capacity together. Bulk ingest was not timed by itself.
