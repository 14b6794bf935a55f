# Bulk ingest

## Problem

The targets are 20,000 rows/s into one namespace and 5,000 rows/s per core over many, both including compaction. After [a first attempt](#the-first-attempt)
the figures were 9,000 and 3,800. Faster kernels and a lazier merge policy raised them to 14,000 and 4,500 to 8,300, and [pipelined merges](#pipelined-merges) raised them again; [past-figures.md](past-figures.md#writes) has the results.
Unless stated, figures here are single runs on pinned cores of a shared machine, where the same work varies by a factor of 1.5.

## Roofline

| Work for each row | Limit | Before | Cause |
|---|---|---|---|
| 2,400 byte products of 768 elements in a merge: 1,536 for shaping, 256 for calibration, the rest for k-means | 5 µs, at 128 multiplications a cycle | 33 µs | A horizontal sum and scalar bookkeeping for each product |
| 110 sign changes of noise shaping | 2 µs | About 14 µs | An `f32` update and a scalar search for the next sign |
| Tokenizing, inverting and compressing, in every build | | 11 µs | |
| Builds of a row in a load of 500,000 | 2: the write and the last merge | 5.3 | Merges that only doubled their largest input |
| The last merge of 1M rows: 2 GB in and 2 GB out, with 128 MiB in flight | 5 s | | |

The first attempt concluded that the products wait for the second-level cache, and that merges must keep their inputs' clusters, codes and postings.
Both were wrong guesses: the kernel was the wrong one, and with the right one a rebuild is cheap enough to keep one code path for writes and merges.

## Changes

| Change | Its own effect |
|---|---|
| Byte products are matrix products on panels of 16 columns, with no horizontal sum. The descent updates `i16` sums and tests 32 signs at once. Calibration starts from a sampled distance bound | Building 50,000 rows on one core: 59, 80 and 83 µs a row became 37, 38 and 45 |
| Read tasks stage their rows; rows and codes are written at the same time; vectors are classified while staged; uploads read straight into cache blocks | With the previous change, the last merge of 500,000 rows on 6 cores built in 8.6 s instead of 14.2. Not measured alone |
| A larger fan-in during bulk loads, and an object limit that grows with the namespace | Write amplification at 500,000 rows: 4.5 and 5.3 became 3.7 |
| These three together, at 500,000 rows on 6 cores | 1,785 rows per CPU second became 3,750, and 91 s became 52 |
| `disable_backpressure` quadruples the limit | 1M rows on 12 idle cores: amplification 3.9 to 3.0, and 75 s to 59 s |
| The tail of a large namespace is not compressed, and small merge inputs share one read task | Builds inside writes and commits: 25% to 15% of the samples at 40 saves a second. Flushes write more bytes |
| A write condition is compiled once | Not measured |

Recall is unchanged within the noise of the calibration. On 30,000, 40,000, 45,000 and 49,875 Django rows, prose had 0.972, 0.975, 0.983 and 0.973 before, and has 0.970, 0.978, 0.978 and 0.970.

## Merge policy

`experiments/merge-policy/model.py` steps through a load with assumed costs. Cells are rows/s until settled; write amplification; the longest wait of a write.
The object limit is 12 times a power of the row count over 50,000. A lazy merge waits for 45% of the limit that larger objects leave.

| Exponent | Merges | 1M rows, 12 cores | 1M rows, 3 cores | 5M rows, 3 cores |
|--:|---|---|---|---|
| 0 | Eager (before) | 17,828; 5.5; 2 s | 10,635; 5.9; 3 s | 9,131; 7.2; 19 s |
| 0 | Lazy | 15,781; 4.8; 2 s | 11,214; 4.8; 3 s | 9,473; 6.4; 12 s |
| 0.18 | Eager | 21,024; 5.6; 1 s | 12,491; 5.4; 3 s | 10,231; 6.8; 4 s |
| **0.18** | **Lazy** | 20,845; 3.9; 1 s | 13,973; 4.1; 4 s | 12,618; 5.1; 4 s |
| 0.27 | Lazy | 21,656; 3.8; 1 s | 15,370; 3.8; 2 s | 13,529; 4.8; 4 s |
| 0.18 | Lazy, cancelled when settling begins | 20,845; 3.9; 1 s | 14,164; 3.9; 4 s | 12,618; 5.1; 4 s |

The model predicts the measured amplification, but its rates are too high: it assumes 12 s for the last merge of 1M rows, which took 24 s.
Shares from a third to a half differ little. Cancelling gains too little and was not built. After a write that fits the tail, merges are eager as before.

### Cold queries during a load

Caches were dropped before each query, every few seconds of a load. Cells are GETs at 200,000 to 500,000 rows, where twice the budget is 46 to 60, and about 16 more for hybrid search.
Every query took at most 3 rounds.

| Version | Objects | Vector | Keyword | Hybrid | Hybrid MB |
|---|---|---|---|---|---|
| Before | 9 to 12 | 39 to 58 | 30 to 46 | 152 to 189 | 26 to 34 |
| The new policy | 13 to 17 | 74 to 105 | 35 to 54 | 223 to 286 | 27 to 44 |
| **And a least request cost that grows with fragmentation** | 12 to 17 | 52 to 87 | 32 to 49 | 79 to 112 | 52 to 79 |

A fragmented namespace exceeds the byte budget, so the planner priced a request at its minimum, which fell with each object. The minimum now rises with the square of the share
of rows outside the largest segment. These states still exceeded twice the GET budget, vector search by more than before. The slowest query took 431 ms.

A higher cost alone cannot help, because no GET was longer than 1.75 MB. The least cost is now the geometric mean of a base and the bytes outside the largest segment,
and GETs may reach 1.5 times that cost. The states below were left by killing the node at the last acknowledgement. Cells are the mean GETs of 3 prose and 3 code queries.

| Rows | Twice the budget (hybrid) | Rule | Vector | Hybrid | p50 ms | MB |
|--:|---|---|---|---|--:|--:|
| 450,000 | 58 (74) | Share of the rows | 56, 41 | 91, 73 | 307 | 52 |
| | | **Base of 10 KB** | 42, 51 | 66, 48 | 342 | 60 |
| | | Base of 20 KB | 40, 26 | 61, 43 | 363 | 65 |
| 800,000 | 68 (84) | Share of the rows | 80, 71 | 105, 120 | 335 | 83 |
| | | **Base of 10 KB** | 57, 47 | 66, 75 | 379 | 103 |

This buys the GET budget with 40 ms and a fifth more bytes. No rule meets the byte budget, since a search probes a share of every segment, and that share grows as segments shrink.

## A hot namespace

A saved row is built about 6.4 times: once by its write, 1.4 times in the tail, 2.75 times by flushes and 1.25 times in tiers. Smaller flushes only move rewrites to the tiers.
In the saturated mix with writes, builds and merges are 15% of the processor time, yet throughput falls from 2,076 to 896 queries a second. Most of the loss is in the queries,
which look up every term in each segment and discount deleted rows. Keeping fewer segments would cost about as much in merges as it saves, by estimate.

## What failed

- **Lowering the warm p99 on a core that also ingests.** A profile showed runs of 12 to 25 ms in which only threads of normal priority ran: disk cache writes, page faults and SHA-256.
  A patch lowered the priority of that work and yielded while it received a body. The p99 was 10.9 to 16.6 ms without it, 9.5 to 31 ms with a part of it and 11.4 ms with all of it.
  Time slices of 0.5 ms for the request threads gave 12 to 21 ms, and `SCHED_IDLE` for builds 20 ms. The noise exceeds any gain. The request thread still did the socket I/O of bulk data; [the later version](#queries-beside-a-load) moves that too.

## Pipelined merges

On 12 idle cores, 1M rows were acknowledged after 46 s. Then came 5 s of settling delay and the last merge: 6 s of reading, 15 s of building and 3 s of uploading, one after another.
The load took 400 CPU seconds, so the cores were idle more than half of the time. The profile was flat, apart from 12% for zeroing new pages.
The last merge needs about 65 CPU seconds, or 5.5 s on 12 cores, and its upload 3 s at 14 parts in flight.

| Change | Its own effect |
|---|---|
| The builder writes into the multipart upload. Page checksums no longer depend on the object's length; a read compares that length instead | The upload ends 0.4 s after the build instead of 3 s. There is no output file, which was 20 of the 44 GB of scratch space at 10M rows |
| Each read task stages into a scratch file of its own | Reading 400,000 cached rows: 3.5 to 0.6 s. Reading 1M rows, of which the disk cache holds a part: 6 to 3.6 s |
| The read tasks take batches in turn | 3.6 to 1.1 s. With contiguous shares, one task read a whole uncached range alone |
| A large build has a private thread pool, and rows pass through a pipeline instead of barriers | Building 1M rows: 15 to 10.8 s, with the first change. Not measured alone |
| Three partitions are clustered at once, parallel steps split down to single items, codes are encoded beside the rows, and the matrix inversion adds 8 rows in one pass | 11.2 to 8.3 s, upload included. Not measured alone |
| A load without pauses settles after 1 s, and starts no other merge meanwhile | Up to 4 s, less the wait for a merge that is still running |
| A merge that has waited for its permit takes the objects that arrived meanwhile | Write amplification of 4 × 50,000 rows: 2.6 to 2.3 |
| The merges of a load leave the memory cache, unless the namespace has queries | Peak memory of 3 × 50,000 rows: 756 to 684 MiB |

With the first, second and fourth change, 1M rows settled at 16,170 and 17,550 rows/s. With the first six, and three other scenarios on the same machine, they settled at 18,070 and 20,670.
Clustering computes the same result from the same rows; only their order differs. On Django, 50 prose and 50 code queries had a recall of 0.966 and 0.984 with 11.5 and 8.5 GETs before those six,
and 0.966 and 0.990 with 11.8 and 8.7 after them.

A rayon thread that waits for a parallel step runs other jobs of its pool. When that job was a whole other merge, the first stalled: of two equal merges, one took 0.9 s and the other 2.5 s.

Overlapping the phases costs memory. The default cache yields it, but with a cache of 64 MiB, a load of 700,000 rows peaked at 608 MiB instead of 576, during merges of 160,000 rows.
Halving the parts in flight of those merges did not help (659 MiB) and was reverted. [The cause](memory.md#bulk-loads-with-a-small-cache) was the build threads and huge pages.

A shorter settle delay for every namespace was rejected. A client that pauses for 1 to 5 s between writes would have its base rewritten at each growth of 10%.

### Queries beside a load

A trace of context switches on one core showed why priorities had not helped. The scheduler preempts a request thread that has run for 1.5 to 3 ms, whatever the nice value
of the other threads, and those then run until the next timer tick, 4 ms later. So the request thread must never work for long. It now leaves uploads, checksums,
the page faults of a large body and the id lookup of a bulk write to threads of low priority, and pauses for 1 ms after each frame of a large body while queries arrive.

| Version, on one core of a shared machine | p99 ms |
|---|---|
| Before | 19.5, 19.3 |
| Uploads and their checksums at low priority | 13.3, 13.8, 11.9 |
| The same with time slices of 1, 4 or 100 ms for builds | 20; 17 and 26; 25 to 27 |
| The same with the default slice for builds | 10.6 |
| The same with slices of 0.5 to 10 ms for request threads | 18 to 44 |
| **And paced bodies, with the lookup at low priority** | 10.3, 12.1 |

The last version had 7.9 ms in two runs on a machine without other users. On the shared one, half of the remaining stalls are page faults of the request thread that take 7 to 9 ms each, probably for a huge page that the virtual machine's host must supply first.

## Format version 2

Version 2 made ingest a quarter slower. [build-cost.md](build-cost.md) describes how that was recovered, and what remains.

## The first attempt

One namespace took about 13,000 rows/s until the last acknowledgement and 5,400 until it had settled. Loaders also saw missed deadlines.

**Neither target was met for namespaces of 50,000 rows and more.** Every figure here is from a 32-core machine at a load average of 50 to 170, so processor
times are inflated and wall times say little.

### Roofline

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

### Merge policy

An earlier version of the model stepped through a load with assumed merge costs. Cells are rows/s until settled; write amplification; the longest wait of a write.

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

### Changes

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

### What failed

- **Bulk builds at nice 10.** On a busy machine they got so little time that writes missed their deadline of 12 s. At nice 3, with
  the longer deadline, one write of 1,142 failed in a sweep of batch sizes at a load average of 160.
- **`disable_backpressure`.** Honoring it means committing states that exceed the cold budget. `true` was a 400.

### Earlier write runs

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
