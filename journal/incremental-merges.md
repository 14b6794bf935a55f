# A coordinator merges outputs as they arrive

## Problem

The coordinator collected the outputs of all units before each merge. Its memory grew with units times page size, to 1.5 GiB for one query.
It reserved twice their encoded size, although a decoded key takes five times that, and it counted their sum against the limit of a result.

## Design

| Output | Merge | Bound |
|---|---|---|
| Rankings | Collected until they fill 96 MiB, then merged and cut at the end of the page | Subqueries beyond their share take turns |
| Groups | Each output into one sorted list of `limit` groups | One subquery at a time holds over 8 MiB; another starts over when it has the turn |
| Rows | Kept, since they are the result | Each unit keeps decoded only its share of 32 MiB |

A worker still discards a large output until the coordinator has room. That room is now a window of 16 MiB, which a merge frees, so a slow merge slows its units.
A session no longer reserves or repeats anything itself: it reports the size, and the coordinator repeats each task by itself.

A result must not depend on the order of arrival:

- Float sums of segments are added exactly, and rounded once. Sorting them, as before, needs all of them. The last bit of a sum can differ from 0.4.0.
- A group beyond the limit on distinct values is dropped and remembered. The query fails only if no later unit displaces it.
- In an approximate ranking with `limit.per`, a capped row stays if it delays nearer rows of its unit.

Rows of different namespaces are ordered by namespace before their ids are read, which saves the task for the ids of such ties.

## Options that were not built

| Option | Defect |
|---|---|
| Fixed batches of units | 256 cold namespaces with few matches would take a storage round for each batch |
| Asking each unit for a part of the page | A new task, which a worker of 0.4.0 lacks, and more rounds for skewed data |
| Merging every histogram at once | One of 1e-300 and 1e300 has 70,000 buckets, so 80,000 would take 45 GB. Distant histograms stay separate until the end |

## What still grows with the units

The reports of one step of an approximate search, which are needed together. [Large searches take turns](bugs/search-reports-grow-with-units.md).
[Statistics](bugs/statistics-grow-with-units.md) and [long keys that tie](bugs/long-tied-keys-refuse-query.md) were made incremental later.
