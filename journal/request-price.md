# The price of a request on a busy node, and a pacer that stays on

This follows [link-pacing.md](link-pacing.md).

## Problem

On reference nodes, first queries after a cache loss had a p99 of 334 to 338 ms, against a target of 320 and a limit of 277.

## Method

A p99 of one real run has 26 queries, and takes two minutes. So [a trace](../experiments/request-price/trace.patch) recorded the ranges of 2,260 first queries of the fleet's 24 sources,
and [a replay](../experiments/request-price/replay.rs) sends them through the real scheduler, planner and loader in virtual time, with the fleet's traffic. Six seeds of three nodes take 5 s.
It has no disk and no CPU time, and adds 3 ms to each query. It gave 2.19 MB in 12.0 GETs for a first query, where real nodes had 2.14 in 12.1. Its requests omit about 0.8 for writes, fences and leases.
[The switches](../experiments/request-price/switches.patch) are for `bda1437c`. The constants were tuned on the replay's six seeds, and the real runs below have other traffic.

## Where the time went

| Replay | First queries' p99, ms |
|---|--:|
| Before | 353 |
| The link's rate is always known | 329 |
| Also no loads | 318 |
| An unlimited link | 280 |

**The pacer was often off.** Its rate expired 10 s after the link was last full, and paced reads do not fill it. So every 10 s the node had to suffer another burst, and at first four.
Real nodes lose less by that than the replay, probably because their jitter gives further samples.

**A fixed price buys bytes for the wrong queries.** A first query needs 0.3 MB of head and 1.1 MB of ranges. The other 0.75 MB are gaps: pasted code reads 2.6 MB for a keyword search.

## Changes, each added to those above it

| Change | First queries' p99; p99.9, ms | Their MB | GETs; MB a query |
|---|---|--:|---|
| Before | 353; 442 | 2.18 | 6.36; 1.88 |
| The rate does not expire | 337; 391 | 2.18 | 6.33; 1.85 |
| One sample starts the pacer | 329; 386 | 2.18 | 6.34; 1.85 |
| The price falls to 25 KB until the query's bytes and the backlog fit 3 MB, or 4 in a reused object | 317; 360 | 2.01 | 6.87; 1.82 |
| Prices of 130 KB at first use and 350 later; loads have 35% of the link, and need two reuses | 317; 363 | 1.96 | 6.41; 1.79 |
| **The product:** 160 and 350 KB, one bound of 4 MB, 38% for loads, and a rate that traffic must confirm | 317; 373 | 2.03 | 6.45; 1.81 |

A rate must also be forgotten within 10 s when it becomes too low. Each body of 8 ms therefore tests it by the bytes that the node received meanwhile: a similar rate confirms it, and three faster ones refute it.
Reads are sent at least 1 MB ahead, so that two bodies overlap and can show a faster link. Without that, paced reads confirmed a false rate of 120 MB/s for good. A false rate from about 160 MB/s can still last while the traffic is light.

The backlog matters only under heavier load. With uniform popularity, the p99 is 402 ms at the fixed price, 374 with the query's own bytes, and 345 with the backlog too.

## What gained too little

| Option | Result |
|---|---|
| A rate that doubles each minute without a sample | 347 ms instead of 337 |
| A tenant's queued reads defer its next ones by 0 or 2 ms instead of 10 | Under 2 ms. **Wrong guess:** that this puts the largest queries last |
| GETs that get shorter toward the end of a round, or with the price | 1 to 4 ms, for 0.1 more GETs |
| The first use does not count for a load's priority; the bytes count with the power 0.7 | Under 1 ms |
| Chunks of 3 or 4 MiB | 0.15 to 0.25 fewer GETs, for 3 to 5 ms |
| [Loads and queries together have 60% of the link](../experiments/request-price/load-share.patch); a reuse justifies 12 MB of a load instead of 24 | 3; 2 ms and 0.1 MB a query, but 1.5; 0.8 points fewer later queries are warm. Little over half are, and below half their median is 85 ms. Not measured on real nodes |
| A price of 50 KB for every query | 316 ms and 1.77 MB for a first query, but 8.3 GETs |

## On real nodes

Command 1 of `docs/performance.md`, in alternating release builds. Two fleets with different traffic and a throttled cluster shared one machine, which raises the CPU time. The first run was disturbed by the machine's host.
No query failed, and no checked answer was wrong.

| | Seed | `20447ea2` | `5620b04a` |
|---|--:|---|---|
| First queries' p99, ms | 21 | 363, 338, 338 | 326, 326, 323 |
| | 22 | 360, 335, 334 | 322, 322, 319 |
| Their p99.9 | 21 | 418, 377, 382 | 366, 373, 359 |
| Later queries' p99; p50 | 21 | 306, 293, 290; 10.1, 6.0, 6.0 | 288, 288, 286; 6.6, 6.4, 5.2 |
| A first query's GETs; MB | 21 | 11.9; 2.11 | 13.1; 1.97 |
| Requests; MB a query | 21 | 7.38; 2.05 | 7.52; 1.99 |
| | 22 | 7.21; 1.98 | 7.30; 1.93 |
| Node CPU ms a query | 22 | 15.1, 8.3, 8.0 | 8.3, 8.4, 7.2 |
| Slowest 1%, ms: all; head; two rounds; computing; outside the node | 22 | 351; 96; 249; 2.7; 2.4 | 337; 96; 234; 3.8; 2.8 |
| ... their MB; MB of other queries; of loads | 22 | 7.8; 30; 19 | 7.3; 27; 16 |

## What stands in the way

- **1.6 MB for a first query, with 7 requests.** The head and the ranges alone are 1.4 MB, and each 0.1 MB of gaps costs about one more GET. Both targets need a layout with fewer separate ranges.
- **The slowest 1%** have about 180,000 rows, and need 37 ms of the link for their own bytes. Two to four of these 27 queries have a fourth round.
- **5 ms of CPU time.** A profile of one node on a loaded machine is flat, and nothing was changed for it:

  | Part | Share |
  |---|--:|
  | GETs: receiving 6%, verifying and copying 7%, sending 4%, scheduling and HTTP 5% | 22% |
  | Plans; the rest of a request | 11%; 12% |
  | Builds, mostly one merge after a branch switch | 15% |
  | Parking and waking the runtime's threads | 11% |
  | The disk cache, of which the kernel's writes have two thirds | 9% |
  | The loader's passes; fences and commits; the memory governor | 1.6%; 2.2%; 1.1% |
  | Other, and samples without a stack | 15% |
