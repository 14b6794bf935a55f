# Cheap saves

## Problem

A save deletes by path and upserts 10 rows (21 KB). The targets are a p50 of 100 ms, 1.1 PUTs, and 10 bytes PUT for each byte, at any size.
Version 0.3.0 needed 1.24 to 1.72 PUTs and 28 to 37 times the bytes at 50,000 rows, with a save every 6 s. Scattered queries added a worse problem:
the owner no longer caches the large segments, so every save read storage inside the serial commit. That limits a namespace to 12 saves a second.

Unless stated, the figures are from `crates/coldtier-engine/tests/engine/saves.rs`, in virtual time with 80 ms a request, so they repeat exactly. Each part was switched off in turn.

## Lookups before the commit

A segment never changes, and its deletions only accumulate. So a write looks up its ids and filters in the cached head, concurrently with other writes.
The commit subtracts the newer deletions, and searches only the segments that are new.

| Change | Without | With |
|---|--:|--:|
| Lookups before the commit: time of 20 concurrent cold saves | 1,120 ms | under 560 ms |
| The owner loads the id field and the filtered value fields of units: requests of the second save | 3 | 1, the swap |

A write of up to 64 ids to a namespace below 187,500 rows keeps its single plan. Any other write searches *all* segments early: leaving the small ones to the commit would give a cold save a further round.
A filter that needs a scan, such as a regex, stays in the commit. Otherwise the writes of one namespace could take every thread for scans.

Two options were not built:

- **A Bloom filter of ids in each segment.** It does not help the delete by path, and cannot locate a row that exists. The fields are exact, need no new format, and are under a tenth of the data.
- **Lookups on the workers.** Each save would then wait for the slowest of all workers, and make them load a namespace that nobody queries.

### Through HTTP

Four nodes served 2M rows in two full segments, with links of 200 MB/s and no disk cache. Open-loop saves replaced 10 random ids and deleted by path.
The nodes were a development build on a heavily loaded machine, so the latencies are upper bounds. Runs alternated, and "before" also lacks the next section's changes. Cells have three runs.

| | Before | After |
|---|---|---|
| 30 saves a second: failed, of 300 | 206, 195, 195 | 0, 0, 0 |
| p50 ms | 2,419, 2,418, 2,431 | 198, 164, 174 |
| p99 ms | 5,262, 5,171, 5,239 | 295, 255, 289 |
| 2 saves a second: p50 ms | 232, 226, 217 | 121, 101, 112 |
| Slowest of 24, ms | 358, 264, 255 | 148, 110, 209 |
| GETs for each save | 2.6, 2.4, 2.7 | 0, 0, 0 |
| PUTs for each save | 1.08, 1.12, 1.17 | 1.08, 1.08, 1.04 |
| KB PUT for each save | 340, 445, 401 | 448, 433, 410 |
| One cold save, ms | 478, 486, 503 | 596, 390, 390 |

Two latency targets are missed. At 30 saves a second, a save first waits for the swap in flight, so its median is at least 1.5 swaps.
A cold save needs four rounds where a stub stands for a root: the head, the roots, the lookups and the swap.

## Editing sessions

A pause of 5 s counted as idle, so a person who saves every 30 s caused idle merges all day. Each merge and each collection also had its own swap.
The owner now keeps the last eight pauses between writes. It expects the next save within four times the third longest, up to 120 s. Until then it starts no idle merge,
and finished maintenance waits up to 60 s to share that save's swap. A merge that builds an index, or that makes room for a write, does not wait. Nor does a purge.

Cells are PUTs for each save; bytes PUT for each byte. There are 20,000 rows of 2.1 KB without vectors or text indexes, and 600 saves.

| Design | No pauses | Pauses of 5 to 60 s | The same, in 30 files |
|---|---|---|---|
| Before | 1.080; 18.6 | 1.162; 27.2 | 1.897; 13.4 |
| Only shared swaps | 1.040; 18.5 | 1.083; 27.0 | 1.308; 12.7 |
| Only later idle merges | 1.080; 18.6 | 1.112; 17.6 | 1.322; 12.4 |
| **Both** | 1.040; 18.5 | 1.050; 17.5 | 1.085; 11.2 |
| Both, and a tail of 256 KiB | 1.080; 12.6 | 1.090; 11.5 | 1.133; 11.0 |
| Both, and a tail of 128 KiB | 1.155; 10.5 | 1.165; 9.3 | 1.142; 8.5 |

**Wrong guess:** that twice the third longest pause suffices. The few pauses that exceeded it each caused an idle merge, and the second column was 1.072; 25.8.

The cost is that a namespace keeps the tiers of the active policy, and up to 30% of deleted rows, until its session ends.

## The byte target is missed

With a tail of T bytes and saves of s bytes, a save uploads T / 2s of tail, and causes s / T flushes. Merges add about five times its bytes.
So 1.1 PUTs need T of at least 256 KiB, and then the bytes are at least 11 times. No tail size meets both targets.

The tail first stayed at 512 KiB, because 256 KiB needed 1.133 PUTs for saves in 30 files. Those came from rewrites of a small object for its deleted rows, which the next flush absorbs anyway.
In an editing session such an object now waits for that flush, and a namespace above 4 MiB flushes at 256 KiB. The three columns above become 1.080; 12.7, then 1.090; 11.6, and 1.072; 9.8.
In `main_job_cost.rs`, a save at 50,000 rows puts 0.67 MB instead of 0.79.

The roots of a namespace that is not scattered come on top, in every swap: 376 KB of that. [Roots outside the head](small-head.md) says why they stay.

## Deletion bitmaps

Rows are ordered by their vectors, so deletions are scattered. They take 2 bytes each, up to a bit for each row: 2.5 MB at 20M rows and 12.5 MB at 100M, or 28 and 139 ms of every swap at 90 MB/s (computed).

Above 192 KiB of bitmaps, which takes over 1.5M rows, a commit writes all of them to one object. Later heads have only the newer deletions, and 32,768 of those cause the next object.

| Option | Why not |
|---|---|
| An object for each segment, which its worker reads | Commits, merges, branches, copies, restore points and backups would all have to load or retain it |
| One object, always | A cold query needs a round for it |
| **One object, only while the namespace takes writes** | |

A head in memory has all deletions, so only the code that reads a stored head knows the object. 120 s after the last write, a swap returns the bitmaps to the head.
An idle namespace thus reads the same bytes without the round. A cold query of a namespace that is being written takes five rounds instead of four.
The commit that writes an object takes one PUT longer.
