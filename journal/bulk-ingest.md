# Bulk ingest

## Problem

The targets are 20,000 rows/s into one namespace and 5,000 rows/s per core over many, both including compaction. One namespace
took about 13,000 rows/s until the last acknowledgement and 5,400 until it had settled. Loaders also saw missed deadlines.

**Neither target is met for namespaces of 50,000 rows and more.** Every figure here is from a 32-core machine at a load average of 50 to 170, so processor
times are inflated and wall times say little.

## Roofline

A row is 4.7 KB of JSON and 2.05 KB stored. Profiles give about 27 µs of user time to build it into a segment, 35 µs more for noise
shaping in a segment of 8,192 rows or more, and about 50 µs once for receiving, parsing, and the kernel's share of copies and page faults.

| Limit | Rows/s |
|---|--:|
| One core, if a row were built once, unshaped | 13,000 |
| One core at 5,000 rows a write and 50,000 a namespace: one plain build and 1.8 shaped merges | 5,300 |
| The serial commit: 4 writes of 5,000 rows a swap of 90 ms | 220,000 |
| 96 MiB of bodies, held for about 0.6 s | 33,000 |
| Uploads of 10 parts of 8 MiB in 173 ms, at a write amplification of 5 | 47,000 for each upload in flight |
| Merges under the limit of 12 objects (the model below) | 11,000 |

So a single namespace is bound by merge latency under the object limit, and a core by write amplification times the cost of a build.

## Merge policy

`experiments/merge-policy/model.py` steps through a load with assumed merge costs. Cells are rows/s until settled; write amplification; the longest wait of a write.

| Object limit | Least growth of a merge | Long merges | 1M rows, 12 cores | 1M rows, 1 core | 5M rows, 1 core |
|--:|--:|---|---|---|---|
| 12 | 2 | Take the whole tier (before) | 10,885; 5.4; 21 s | 3,372; 5.3; 41 s | 2,702; 6.9; 188 s |
| **12** | **2** | **Take 4 objects, one merge at a time** | 11,138; 5.6; 2 s | 3,326; 5.4; 11 s | 2,719; 6.8; 127 s |
| 12 | 3 | The same | 11,476; 5.2; 2 s | 3,407; 5.2; 12 s | 2,766; 6.7; 111 s |
| 24 | 3 | Take the whole tier | 15,085; 4.6; 1 s | 3,873; 4.5; 6 s | 3,253; 5.6; 80 s |
| 24 | 3 | Take 4 objects | 14,884; 4.8; 1 s | 3,634; 4.9; 5 s | 2,910; 6.3; 12 s |

The first guess was that the tier rule wastes rewrites. It does not: under a limit of 12, no rule in the model is more than 8% better.
The waits had a simple cause. A tier is a prefix of the objects by size, so a long merge also took all the small ones, and its inputs alone filled the limit.

Only a higher limit gains throughput and removes the waits at 5M rows. It was not raised, because each object costs a cold query at least
two GETs in every committed state. Reaching 20,000 rows/s also needs merges that keep clusters, codes and postings instead of rebuilding them.

## Changes

| Change | Its own effect |
|---|---|
| The inverter numbers terms in a table of inline keys and sorts postings by counting | Inversion, merging of runs and allocation: 360 to 298 samples of 2,300 |
| Eight byte dot products share the loads of one operand and a reduction | Clustering and calibration: 418 to 349 samples |
| Noise shaping multiplies its matrix by 8 vectors at a time | All byte products: 28% to 22% of a build's samples; no gain in rows per CPU second showed above the noise |
| Builds from 2,048 vectors or 3 MiB use several threads; up to 12 reads and 10 upload parts in flight | Not measured alone; they shorten the time that a write holds memory and a merge holds objects |
| A deadline of 10 s plus 1 s per MB, instead of per 10 MB | See below |
| Pools for bulk builds and long merges, with long time slices; large PUTs are signed off the request thread | Not measured alone |

The first two together moved a whole load only from 6,393 to 6,473 rows per CPU second, which is within the noise. Each was expected to halve its
part. The profile is flat, and the dot products turned out to wait for the second-level cache, not for arithmetic.

Noise shaping arrived during this work and costs more than these changes gain: 4,836 to 5,012 rows per CPU second without it, 3,771 to 3,880 with it, for
namespaces of 50,000 rows. Leaving it out of intermediate merges would save half of that, but any merge's output can become the settled base.

## What failed

- **Bulk builds at nice 10.** On a busy machine they got so little time that writes missed their deadline of 12 s. At nice 3, with
  the longer deadline, one write of 1,142 failed in a sweep of batch sizes at a load average of 160.
- **`disable_backpressure`.** Honoring it means committing states that exceed the cold budget. `true` is now a 400.

## Earlier write runs

These ran on an oversubscribed machine; [the manual](../docs/performance.md) has the current figures.

The machine (32 cores, AMD EPYC) was **busy with other work, at a load average of 50 to 170**. Wall times are therefore pessimistic and vary widely, and processor times are inflated.
Each figure is for one node on the `brief` profile. `python3 scripts/measure_writes.py one many small saves queries` measures them all on pinned cores, and belongs on an idle machine.

| Scenario | Measured | Target |
|---|---|---|
| `saves`: warm save of 10 rows with a delete by path, 50,000 rows, 1 core; three runs | p50 93 to 101 ms, p99 181 to 195 ms | 100 and 200 ms |
| Its processor time, compaction included | 5.3 to 5.6 ms, or 0.27 ms a query at one save per 20 | |
| The same save with empty caches, 50 samples a run | p50 265 to 285 ms; slowest 289, 349 and 584 ms | p99 350 ms |
| `queries`: 200 warm queries/s on 1 core while it ingests; two runs | p99 11.8 ms at a load average of 60, and 85 ms at 120 | 10 ms: **not met** |

Bulk ingest is `coldtier bench run ingest --nodes 1 --node-arg=--threads=T --namespaces N --rows R`, in writes of up to 5,000 rows, with the `baseline` tag running at the same time.
A stored row has about 2,050 bytes.

| N × R, T | Figure | `baseline` | Now | Target |
|---|---|--:|--:|---|
| 3,000 × 75, 1 | Rows per CPU second | 11,051; 14,231; 13,147 | 11,558; 12,175; 11,268 | 5,000 |
| | Write amplification; PUTs per million rows | 1; 26,667 | 1; 26,667 | |
| 2 × 50,000, 1 | Rows per CPU second | 4,830; 5,262; 4,574 | 3,771; 3,880; 3,771 | 5,000: **not met** |
| | Write amplification; PUTs per million rows | 2.9 to 3.2; 1,130 | 2.8; 1,080 | |
| 1 × 300,000, 8 | Rows/s until acknowledged | 2,580; 12,500 | 2,700; 12,300 | |
| | Rows/s until settled | 2,257; 9,441 | 2,248; 7,698 | 20,000: **not met** |
| | Rows per CPU second | 2,938; 3,281 | 2,190; 2,076 | |
| | Write amplification; PUTs per million rows | 4.2 to 5.0; 1,250 to 1,580 | 4.6; 1,387 | |

Ingest is slower than at the `baseline`: noise shaping, which saves cold queries GETs, doubles the cost of a large build, and a node now works within its memory bound.
One namespace is limited by merges under the limit of 12 objects, which a model puts at 11,000 rows/s on idle cores; see [the journal](bulk-ingest.md).
