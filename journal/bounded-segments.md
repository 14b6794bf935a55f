# Bounded segments

## Problem

A namespace settled into one segment. At 5M rows, a purge of one row rewrote 11 GB, scratch space was 1.2 times the namespace,
and a flush of 512 KiB rewrote 444 MB, because an idle namespace kept at most one small object.

## Design

A segment has at most 1.5M rows, and a row above 4 KiB counts as several. From half of that it is *full*: it is outside the size
tiers and the object limit, and is rewritten alone. Any two other segments fit the bound together, so a merge never needs several outputs.

An oversized segment, from one very large write or an earlier release, is split one part at a time. The commit of a part marks its rows
as deleted in the source. Rows are stored in cluster order, so each part is a region of the vector space.

An idle namespace keeps size tiers of a factor of ten. Below 16 MiB it keeps one object, as before.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| The bound | 1.5M rows, which equals the size from which queries are scattered. A namespace on one node is then one segment, and the targets have 1.25M rows for each node | 1M: a namespace of 1M to 1.5M rows would have two segments on one node. Not measured |
| A split | One merge and commit for each part | One commit of all parts, which was built first. A sweep's fence discarded every finished part, and no part could run on another node |
| Partitioning new rows by vector region or path | Not built. Segments follow the order of writes | |

## Each mechanism by itself

`experiments/large-namespace-parts.patch` loads 160,000 synthetic rows into four nodes, with the bound and the size for scattering both lowered to 40,000 rows. Time is virtual, so these are counts of one run each.
Cold figures are means of 20 queries of the mix.

| | All | No bound | No [remote merges](remote-builds.md) | No [root stubs](small-head.md) |
|---|--:|--:|--:|--:|
| Segments | 4 | 1 | 4 | 4 |
| MB uploaded by the load | 743 | 1,230 | 741 | 756 |
| Of those, by the owner | 367 | 366 | 741 | 381 |
| MB uploaded by a purge of one row | 94 | 374 | 94 | 99 |
| KB of the settled head | 3.4 | 2.7 | 3.4 | 1,285 |
| MB for each of 100 saves | 0.25 | 0.25 | 0.25 | 1.53 |
| Cold rounds | 4 | 4 | 4 | 3 |
| Cold GETs; MB | 46; 7.8 | 25; 4.3 | 46; 7.8 | 42; 7.8 |

The bound divides a purge by the number of segments and saves 40% of a load's bytes, but four segments cost a cold query 1.8 times the requests and bytes of one.
Remote merges take half of the bytes off the owner; the rest are its serial writes. Stubs make a save six times smaller, and cost a round and a GET for each segment.

## Wrong guesses

In the simulation, 9 of 400 seeds kept merging for ever. The first guess was the sweep's fence on a merge of several parts, but 8 of 400 still failed
with single parts. The cause was a bound below the tail's size: the parts of a split fitted the tail, and its flush merged them again.
A segment at the bound now has at least four times the tail's bytes.
