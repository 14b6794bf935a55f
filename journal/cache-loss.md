# Surviving a cache loss

`read-path.md` replaces the mechanisms of this entry.

## Problem

On `throttled`, 3 nodes get 55 reads a second in each of 16 partitions. After a cache loss, 92% of the GETs
got a 503, 244 queries got a 429, and a hot namespace of 50,000 rows stayed cold for 8 s. Each of its
60 queries a second sent about 8 GETs for rows, which left nothing for the 13 GETs of its prefetch.

The roofline: a cold query costs 13 GETs, and the whole 100 MB segment costs 6 of 16 MiB, which take 266 ms
side by side. From the second query on, the segment is cheaper in requests. On a link of 60 MB/s it takes
1.7 s, and bytes are the scarce resource.

## Method

The machine was too loaded for wall-clock loops, so `cargo bench -p coldtier-storage --bench cache_loss` runs the
real scheduler and cache of 3 to 300 nodes in virtual time. It models the sliding request window, 90 MB/s per
connection and a shared link per node. It has no CPU, disk or writes, every segment is 100 MB, and its queries are
generated ranges. At 300 nodes it sends only the queries of the partition with the hottest segment, so links are less
contended than in a whole cluster. "Slow" is 60 MB/s; otherwise a link has 1,250 MB/s. Real processes
agree with it on the scaled corpus to about 15 ms ([figures](past-figures.md#cache-loss)).

| Scenario | First queries, p99 ms | All queries to segments, p99 ms | Errors | GETs per run |
|---|---|---|---|---|
| 3 nodes | 263 -> 263 | 95 -> 94 | 0 | 1,182 -> 737 |
| 3 nodes, `tail` | 348 -> 350 | 218 -> 210 | 0 | 1,297 -> 788 |
| 3 nodes, throttled | failed -> 268 | failed -> 215 | 2,482 -> 0 | 9,780 -> 798 |
| 3 nodes, slow | 1,546 -> 275 | 9,719 -> 2,267 | 306 -> 0 | 5,149 -> 5,466 |
| 30 nodes, throttled | 272 -> 263 | 727 -> 137 | 16 -> 0 | 19,392 -> 7,162 |
| 30 nodes, slow, throttled | 2,097 -> 560 | failed -> 10,867 | 520 -> 0 | 54,530 -> 30,328 |
| 300 nodes, throttled | 265 | 0 | 0 | 4,484 |
| 300 nodes, slow, throttled | 273 | 1,984 | 0 | 11,632 |
| Production density | 280 -> 279 | **270 -> 640** | 0 | 8,788 -> 4,304 |
| Production density, `tail` | 532 -> 588 | **410 -> 679** | 0 | 9,570 -> 4,519 |
| Production density, throttled | failed -> **3,805** | failed -> 4,244 | 1,674 -> 0 | 87,388 -> 5,558 |
| Production density, cache of a third of the data | 280 -> 279 | 270 -> 610 | 0 | 25,551 -> 21,062 |

The scaled 3-node rows pool 16 seeds and the others have one. The tables below were measured during the work, most of them before the
model had bursts of queries, so compare their rows only with each other.

## Hot segments share chunks

A segment counts its recent GETs. Beyond an allowance, queries wait for whole chunks, which they share with each
other and with prefetch; a prefetch read that a query waits for is promoted and hedged. Waiting for a 503 before switching
is too late: the window is then used up for a second. The oldest query is exempt. It is found by deadline, since queries
that share a head read wake in any order.

**Wrong guess:** chunks at query priority. They filled the byte limit, and first queries at production density went from 277 to
1,302 ms. A class of their own, below queries, with an allowance that grows with that class's backlog, gave 277 ms again.

One change at a time, both throttled:

| Variant | Scaled, 3 nodes: p99, 503s | Production: p99, 503s |
|---|---|---|
| **Allowance 16, chunks of 16 MiB, window of 4, allowance / 8 after a 503** | 268, 96 | 2,227, 2,572 |
| Allowance 32 | 269, 120 | 2,916, 2,770 |
| Chunks of 8 MiB | 268, 113 | 2,830, 2,792 |
| The same allowance after a 503 | 271, 149 | 3,843, 8,130 |
| No partition window | 268, 100 | 2,119, 3,039 |
| Window of 2 | 268, 96 | 2,137, 2,580 |

So sharing is the gain. Pacing removes only 15% of the 503s and no latency, because a refused request is free in this
store. It stays for stores where it is not. Its first version did nothing for a burst: each throttled request kept its
permit, so a narrower window never took effect. A test found that. Remembering a 503 for 10 s instead of 1 s cut GETs from 60,320 to 37,544 (30 nodes, slow).

An allowance of 8 cuts the 503s on 3 nodes from 59 to 35, and starting the whole prefetch at the moment a segment becomes hot lowers later queries' p99 from 213 to
153 ms. Neither moved first queries. Both put 100 MB beside the first query's second round, at a CPU cost that the model cannot show, so they were left out.

## A slow link

The node is told its bandwidth (`--storage-bandwidth`). Estimating it was rejected on paper: the first second matters, and a restarted node has no samples.
That was wrong, and `congestion-control.md` replaces the option.

| 3 nodes at 60 MB/s, cumulative | First queries, p99 | To segments: first p50, all p99 |
|---|---|---|
| Before | 1,579, with 289 errors | 1,216, 22,393 |
| 160 ms of bytes in flight, in a fair queue; chunks of 4 MiB | 620 | 715, 1,652 |
| A GET is worth 200 KB of unneeded bytes instead of 1 MiB | 519 | 509, 516 |
| It is worth 50 KB, about 1 ms of the link | 278 | 284, 255 |
| Prefetch leaves a busy link entirely | 276 (first queries to segments: p99 884 -> 503) | 284, 261 |

Gap merging, not prefetch, was the main cost. Without it a query takes about 35 GETs, which exceeds the throttled budget, so the allowance matters again:

| Slow link | Throttled: first p99 at 30 and 300 nodes | Unthrottled, 3 nodes: p99 of all queries to segments |
|---|---|---|
| Allowance 266, plus 160 per second of backlog | 752, 711 | 233 |
| **Allowance 60 (2.5 per chunk), plus 160** | 560, 273 | 2,267 |
| Allowance 67, plus 40 | 283, 273 | 5,166 |
| Allowance 266; later queries in the chunks' class | 318, 394 | 4,166 |
| Allowance 266; later queries merge four times more | 483, 374 | 584, but first queries 408 |

This is a real trade-off: the chosen row protects first queries at 300 nodes, and makes later queries of a hot namespace wait for its load. The third
row also raised that wait at production density on a fast link, from 614 to 1,998 ms.

## Production density on a throttled store is a miss

In the first second, 201 queries reach about 60 namespaces, so the fullest of 16 partitions gets 7 or more. Their first queries alone need 90 GETs, and
the partition allows 55 in any second. Some must wait for the window to slide, so 600 ms needs at most about 5 GETs per namespace, later queries
included, before any 503 has been seen. That means reading the index in one GET and the rows in three of 30 MB, about 700 ms by itself. Closing the gap
takes more partitions, or a layout in which a query needs about 4 GETs. Between that floor of about 1.3 s and the measured figure are the later queries.

## Other changes

- **Refusal at the first request.** At twice the request limit (`--bench scheduler`), 2,913 of 5,000 queries succeed instead of 2,249, and 0.3% of the GETs are wasted
  instead of a fifth. The accepted queries' p99 rises from 1.6 to 2.8 s, because their later rounds may exceed the queue length.
- **Fill budget.** With a cache of a third of the data, prefetch read 24,411 MB in 20 s, and with hot chunks but no budget 49,681 MB. With the budget and the backlog rule it is 11,154 MB.
- **Disk retention.** A read copies a record out of the quarter of the ring that is overwritten next. In the test, a record in use is fetched once in three passes of the ring. No hit rate was measured.
- **CPU.** In a profile of real nodes, 34 to 48% of the samples were the kernel zeroing fresh pages (three fifths heap, two fifths page cache). Copies and checksums had 2% each, and head decoding was not among the top 30 symbols.
  Disk records are now encoded block by block, which removes one 16 MiB buffer per chunk; its gain was not measured alone. Verifying a response as it streams would remove the other.
- **Write backlog.** The store's log showed a hot segment's chunks read again 1.4 s later. The likely cause was the disk's backlog of 96 MiB dropping them, so it is 192 MiB now.
- **Connections** stay pooled for 90 s and are not opened ahead. After a restart, first queries to small namespaces took 86 ms against 85 ms after a drop, over loopback.
  With TLS a handshake costs more; that was not measured.

## Earlier runs at production density

These ran on an oversubscribed machine; [the manual](../docs/performance.md) has the current figures.

**The goal of 600 ms is missed on `throttled`, and is not yet shown on `brief`.** These runs shared a 32-core machine with other work at a load of 140 to 165, so only
their counts are reliable. They have 1 million rows in 20 namespaces, so the p99 is the slowest of 20 first queries. The baseline and commit `fd89b4b` alternated.

```sh
coldtier bench run cache-loss --corpus production --scale 0.1 --duration 6s --warmup 1s --node-arg=--threads=4 --profile throttled
```

| Profile | Version | First queries, p99 ms | Failed of about 1,200 queries | Storage reads | 503s |
|---|---|---|---|---|---|
| `brief` | baseline | 1,051, 1,687, 2,447 | 0 | 3,920 to 4,791 | 0 |
| | current | 490, 749, 3,680 | 0 | 974 to 2,284 | 0 |
| `throttled` | baseline | failed | 546 to 579 | 12,855 to 19,380 | 10,516 to 16,972 |
| | current | 1,406, 1,433, 1,705 | 0 | 1,050 to 1,149 | 382 to 471 |

## What spent a partition's requests

On the scaled corpus, first queries on `throttled` took 311 to 778 ms after a restart. The store's limit is the specified one: 5,500 x 3 / 300 = 55 reads in any
second, in each of 16 partitions. Its request log showed up to 55 successful GETs of one hot namespace within 250 ms, so the next namespace of that partition waited a second.

**Wrong guesses:** start-up probes and connection warming use partitions of their own, and the sweep starts 22 minutes after a node. Backoff is not the cause either:
a refused request is resent about every 150 ms, and succeeds when the window slides.

| Cause | GETs | Change |
|---|---|---|
| A shortage of CPU counted as congestion, which splits reads and raises the allowance to 60 | Up to 40 | [Congestion needs evidence](congestion-control.md#cpu-contention-is-not-congestion) |
| Chunks of 8 MiB | 14 instead of 7 | 16 MiB |
| Later queries read their own ranges up to an allowance of 16 | About 8 | The allowance is the cost of the chunks, 7.5 |
| Queries that share a head resume in any order, and each was first until an older one ran | 4 to 8 each | Only the query that read the head is first |
| Ranges beside a chunk that took over 300 ms | About 10 a query | Only if the chunk is queued or stalled, and the bucket has sent no 503 |
| A row round of 36 GETs | 36 | Above 16, a round on a hot object reads three times longer ranges |

Single real runs with traffic seed 0, on a machine with a load of 80 to 300: 577 reads and 95 responses of 503 before; 477 and 65 with the first two changes and the
test for a stalled chunk; 431 and 55 with a lower allowance. The others were not measured alone. On an idle machine, all twelve runs with every change met 300 ms,
and ten had no 503. The old code also met it with seeds 3 to 5, but its slowest first query took 290 to 1,085 ms there instead of 277 to 312 ms.

**The cost** falls on later queries, which wait for longer chunks. At production density on `brief`, the p99 of all queries rose from 373 to 576 ms to 568 to 639 ms.
It was 640 to 739 ms, with other seeds, before a round that needs one chunk read it in two halves. Never reading ranges beside a *queued* chunk
saves 57% of the GETs in the model, but raises that p99 from 926 to 2,426 ms on `tail`.

## Fewer requests or more partitions

The floor of 1.2 s at production density assumed 13 GETs in one partition. The model tested both assumptions: `production-throttled --restart`, with 3 seeds of 3 s
for 50 namespaces and 10 seeds of 2 s for 20. A p99 is the second slowest query, so it moves in steps of about 0.5 s.

| Design | First queries, p50 ms | p99, 20 namespaces | p99, 50 namespaces | GETs, 50 namespaces |
|---|--:|--:|--:|--:|
| **Current** | 290 | 1,403 | 2,192 | 1,354 |
| Only first queries (`--floor`) | 270 | 1,188 | 1,221 | 766 |
| A segment in another partition than its head | 286 | 1,888 | 2,241 | 1,305 |
| Throttled from the start: reads 3 times as long | 318 | 1,167 | 1,905 | 1,010 |
| 8 times | 415 | 520 | 1,058 | 707 |
| 14 times | 521 | 621 | 704 | 599 |
| Each 16 MiB of a segment in another partition | 280 | 889 | 1,046 | 1,354 |
| The same, and throttled from the start | 317 | 350 | 360 | 888 |

Longer reads alone do not reach 600 ms at 50 namespaces, and they must be chosen before the first 503. As a default they would break the 300 ms of every other case.
Reacting to a 503 anywhere in the bucket cut the GETs at 20 namespaces from 1,097 to 742, and left the p99 at 1.7 to 1.8 s.

The last row closes the gap. It needs a segment to be several objects, which changes upload, copy, garbage collection and the sweep, and a node that treats many
cold segments at once as throttling. [striping.md](striping.md) builds the first, which alone does not close the gap. The model's patches are in `experiments/throttled-partitions/`.
