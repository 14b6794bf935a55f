# The request scheduler

`read-path.md` replaces the mechanisms of this entry.

## Problem

When every cache is lost, each query becomes 13 GETs and starts a 100 MB prefetch. The client
library's policy (10 retries, 30 s timeouts, no bound on concurrency) would turn that into a queue
that never drains, and it resends conditional PUTs that may have applied.

## Design

- **A request is a value.** `Backend` has one method, so the router, the scheduler and test stores
  each wrap one function, and retry rules are one table (`scheduler/policy.rs`).
- **Admission.** Queries and commits share 512 requests and 192 MiB, and commits have an eighth in
  reserve. They ignore background traffic, so they never queue behind it. Prefetch and compaction
  each get what foreground bytes leave of 65 MiB, and always one request. Strict priority over one
  shared limit was rejected on paper: a query would wait for a 173 ms prefetch read to release its
  permit, and steady queries would starve commits.
- **Leases** bypass admission and budgets, on connections of their own.
- **Fairness** is round robin between the tenants of a priority. A full queue refuses the tenants
  that fill it and still admits the others.
- **A swap** is resent only after an error that proves that it did not apply.

This is the first version. `cache-loss.md` adds the limits per partition and link, and refusal at a
query's first request.

## Measurements

`cargo bench -p coldtier-storage --bench scheduler`: 5,000 queries with rounds of 1, 4 and 8 GETs, and
up to 8 concurrent prefetches. Time is virtual and seeded, so a run repeats exactly; it models neither
CPU nor transfer time. The alternatives are edits of the constants.

**Hedging**, with log-normal latency (median 80 ms, p99 200 ms):

| Hedge after | Budget | p50 | p99 | Hedges per 65,000 query GETs |
|---|---|---|---|---|
| never | | 354 ms | 554 ms | 0 |
| 2.5 x median | 10% | 353 ms | 530 ms | 385 |
| **1.75 x median** | **10%** | 353 ms | 520 ms | 3,546 |
| 1.4 x median | 25% | 352 ms | 507 ms | 9,969 |

Hedging gains only 34 ms: the hedge leaves at 147 ms and needs 80 ms itself, and this distribution
rarely exceeds that sum. The larger gain is a hung connection, which costs about 260 ms instead of the
1 s timeout. The trigger is a multiple of the median because a percentile would hedge a fixed share
of requests even at constant latency, where this sends none.

**Throttling**, with one partition that allows 950 reads a second, of which queries need 871:

| After a 503 | p50 | p99 | 503 responses |
|---|---|---|---|
| retry each request | 338 ms | 642 ms | 25,256 |
| **also delay the partition's background requests, 0.25 to 4 s** | 243 ms | 330 ms | 80 |
| the same, with a first retry after 100 ms instead of 10 ms | 243 ms | 243 ms | 67 |

The last row is no real gain: about 1% of queries meet a 503 in either case, so p99 falls on one side
of that step or the other, and each affected query waits 90 ms longer. First attempts of queries are
never delayed, because a delay does not lower an open-loop rate. The planner lowers it instead, by
merging more (`read-planner.md`).

The first version of this scenario (1,000 reads a second) let any number of prefetches sleep at once,
and had 76,237 responses of 503 and a p50 of 535 ms despite the delay. A delay limits a rate only
together with the block cache's bound on concurrent prefetch reads.

**Overload**, 1,000 queries a second for 5 s, twice what the request limit carries:

| Queue length | Succeeded | p50 | p99 |
|---|---|---|---|
| unbounded | 5,000 | 6.0 s | 6.7 s, and growing with the duration |
| **2,048** | 2,249 | 1.57 s | 1.64 s |
| 512 | 1,976 | 0.58 s | 0.59 s |

The shorter queue is better in sustained overload. The longer one was chosen because a cache loss is a
burst that must not fail: it absorbs the third rounds of 320 simultaneous queries instead of 128.
About a fifth of the GETs here belong to queries that were refused in a later round. Refusing only at
a query's first round would recover them, and needs admission in the engine.

## Traps found

- `object_store` reports 409 as `AlreadyExists`, hides the status of a 503, and reports a missing
  bucket as `NotFound`, which would make every namespace look empty. Its status type is private. So
  statuses are classified in a wrapper of its HTTP transport, and only `NoSuchKey` means absent.
- MinIO (2025-01-20) closes the connection after each 412 without `Connection: close`. A swap that
  reuses it fails with an unknown outcome, which the first conformance run met. The outcome is
  correct, since the client cannot know that the request went unread; the suite now resends such a
  swap, still demands exactly one winner, and passed 10 runs of 10.
- The start-up check cannot tell an interrupted initialization from a bucket that was replaced by an
  empty one with identity records alone, in either order of writing. It writes a second marker last.
