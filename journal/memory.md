# Bounding a node's memory

## Problem

Resident memory must stay within the memory cache plus 512 MiB: 1,024 MiB by default. One node with one
thread reached 1,372 MiB while it loaded 200,000 rows into one namespace. With 4,000 namespaces of 75 rows it reached
810 MiB, although only the 128 MiB for heads were in use. Figures here are `VmHWM` of single runs on a shared machine.

## What held the memory

| Holder | Before | Now |
|---|---|---|
| Large bodies | 256 MiB at each of three stages | 96 MiB at each, and 32 MiB more that one namespace cannot take from clients |
| A parsed and bound write | 1.25 times its body, until the commit | Freed during the build; at most 48 MiB of bodies are in that stage |
| Merges | Four of up to 64 MiB in memory, at over twice that each, and two that spill | Spill above 8 MiB; admitted by estimated memory in three size classes |
| A merge's spill buffers | 32 MiB each | 4 MiB each |
| HTTP read buffers | Up to 408 KiB a connection, kept while idle | 64 KiB |
| An inline segment | The builder's vector with its spare capacity, which the head cache did not count | An exact copy |
| A decoded head | 17.7 KB for two rows, counted as 10.2 KB | Counted by attribute, with smaller roots |
| An exact search or a phrase filter | Every row that it fetched, until the plan ended | 32 MiB of row blocks a segment and round; earlier rounds are dropped above 64 MiB |
| The recall route | The same, because its samples ran in sequence and shared the bytes | The samples are joined, and share rounds instead |
| A response | Up to 16 times 10,000 documents of 64 MiB | 64 MiB of attributes, or a 400 |

These were measured together: 1,372 to 966 MiB for the large namespace, and 810 to 404 MiB for the small ones. In the second
case no merge runs and no body is large, so the gain comes from the read buffers, the inline copy and the budget for small bodies.

## Freeing a write before its commit

A prepared write becomes stale if the schema or the upload generation changes, and must then be bound again. That is why
the engine kept the parsed request. Now `attempt_write` consumes it and reports staleness, and the server parses the body again,
which it holds anyway in case the owner changes. Without a condition, the commit needs only the ids of the upserts.

The last stage's budget counts body bytes but is released after the build, not after the commit. A write spends two thirds of its
time in the upload and the swap, so a budget that it held throughout would have to be three times as large for the same rate.

## What failed

- **Waiting 10 s for a budget.** A smaller budget means a longer queue: 32 writers of 10,000 rows are a minute of work for one core.
  A client's large body now waits for 45 s. It does so in the socket, where it takes no memory and its deadline has not begun.
- **Returning freed memory sooner.** `MIMALLOC_PURGE_DELAY=0` lowered the peak from 1,372 to 1,116 MiB and the rate from 3,748 to 2,745
  rows per CPU second, in page faults. A delay of 1 s instead of 4, without huge pages, gave 832 against 966 MiB and 2,814 against 3,435.
  So the allocator keeps its defaults until memory is short; see below.
- **16 MiB for small writes.** Creating a namespace takes three round trips, so that budget limited a node to about 11,000 rows/s in
  namespaces of 75 rows, against up to 16,000 before. It is now 40 MiB.
- **Estimating a head from its encoded length.** A `BTreeMap` node has room for 11 values, and a root's attribute layout has about 470 bytes, so
  each segment took 5 KB for five attributes. With a 512 MiB cache the allowance hid the error, but it grows with the cache. It showed as
  the slope between 10,000 and 40,000 namespaces under a cache that evicts nothing.

## Purging only near the bound

With all budgets in place, 32 writers of 10,000 rows still took a node with 4 threads past the bound, because the allocator keeps freed memory for
4 s. A thread now reads the resident size every 25 ms, and acts above the cache plus 320 MiB. Single runs of 250,000 rows:

| Above the threshold | Peak MiB | Rows per CPU second |
|---|--:|--:|
| Nothing | 1,127 | 2,350 |
| Always purge at once, whatever the size | 780 | 1,868 |
| Force a purge | 1,057 | 2,706 |
| Purge at once, above the cache plus 256 MiB | 903 | 2,163 |
| **Force a purge, in units of 64 KiB** | 899 | 2,284 |

The forced purge did little at first, because it returns only whole huge pages by default.

## What is still unbounded

The budgets are separate, so their worst cases add up to more than 512 MiB: about 400 MiB for writes that are forwarded, received and
compressed at once, 250 MiB for merges, and 192 MiB of writes to a disk cache that is behind. One budget would need an order of acquisition across nodes.
The cases that no budget covers are listed in [the manual](../docs/performance.md#memory).
