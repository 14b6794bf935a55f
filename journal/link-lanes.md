# Lanes, first bytes and the node's budgets

This follows [the window](link-window.md). [Slow connections](bugs/slow-connections-shrink-window.md) and [deep queues](bugs/retries-collapse-link-with-deep-queue.md) have entries of their own.

## Changes

Each gain is from a test in virtual time, in `tests/storage/window.rs`. The "before" column is that of the preceding commit.

| Change | Before | After |
|---|---|---|
| A lane for a query's bytes beyond 4 MiB, with its own admission: other queries within 1.5 s beside two scans | 75% | All |
| The same: share of the link that timely queries of 12 MB use, at three times its rate | 26% | Over 70% |
| A lane for writes: slowest head read in the onset at 5 MB/s | 10 s | 1.8 s |
| The limit follows the delay of first bytes; its least value is 512 KiB instead of 1 MiB; new queries wait 400 ms instead of 600: useful share of 5 MB/s with a deep queue | 0; 38% with only the first | Over 85% |
| Hedges in a lane without a queue: a stalled read beside a scan | 1.2 s | Under 0.9 s |
| Budgets for the node that only successes refill: hedges; retries while 40 buckets fail | By the constants, up to 1,600; 8,000, plus a refill by time | 80; 400 |
| No hedge from a timer that is over 10 ms late | Hedged | None |
| Late reads shrink the bulk window only while loads have a third of the bytes: loads beside 800 MB of late queries | 265 MB | Over 330 MB |
| A pool keeps what has been alive since the opening of a connection that still responds: closed by one timeout, of 8 (real sockets) | 8 | At most 1 |

A slow store delays first bytes too. So that delay starts a limit only together with bodies that pause, and what remains of it at the least limit counts as the store's.
TCP's own round trip would be unambiguous, but a server may delay its acknowledgement until the response. That was not tried.

A preferred query used to be admitted behind any 32 others, which on paper adds 1 to 2 s. Now those must be of its own namespace. A plain 12 failed `hot_object_becomes_cached_in_a_congested_bucket`.
Repeated connects have one budget for all buckets. A retry that succeeds is refunded.

## Measurements

`link_overload_meets_targets.py` has six nodes, and repairs the links 40 s after the trigger. The machine's load average was 70 to 190, and each line is one run of a build without link-time optimization. The builds preceded the last corrections.
**The script does not judge the shares and latencies of the first 10 s.** There the answers' p99 was 4 to 19 s, except in the deploy: 7 to 26 MB are in flight before the limit starts, and admitted queries complete.

| MB/s; buckets; TCP; queue; retries | Useful; loads | p99 of refusals; answers, s | Writes | Demotions | p99 after the repair, ms |
|---|---|---|--:|--:|--:|
| Targets | 85%; 25% | 1; 2 | 99% | 0 | 600 |
| 10; 40; BBR; 300 ms; 4. Both p99 and the shares include the onset | **75%**; 29% | **2.0; 14** | 99.5% | 0 | 12 |
| The same, a later build | **71%**; 30% | **2.0; 4.1** | 99.6% | **1** | 16 |
| 5; 40; BBR; 300 ms; 4 | **7%; 5%** | **16; 20** | **77%** | 0 | 108 |
| The store's link: 10; 1; CUBIC; 50 ms; 4 | 90%; 30% | 0.2; **2.8** | 100% | 0 | 26 |
| A zone's return: 10; 8; BBR; 50 ms; 4 | | **1.2; 2.5** | 100% | 0 | 16 |
| A deploy: 10; 8; BBR; 300 ms; 4 | | No refusal; 0.45 | 100% | 0 | 30 |

Three further runs gave no verdict, since a generator fell behind: another of the first kind, which also had a demotion; 5 MB/s with one bucket and no retries; and 20 MB/s with CUBIC, 300 ms and retries.
In the second, the link was full, loads had 30%, and all writes of the onset succeeded. No run gave a wrong answer or evicted a running node.
The bytes of requests, which retries multiply, do not count as useful.

`cache_loss_on_slow_links_fails_most_queries.py` held in three runs of three, with 91% or more in time from 10 s after the loss. It held once each with 40 buckets, with BBR, and as the control.
`short_store_slowdown_saturates_link_indefinitely.py` held in two runs of two, and so did one control.

## Deleted, and kept

Deleted: the exemption of tenants from the window (about 40 lines), the token buckets that time refills (about 45), and the budget of connects for each bucket. The scheduler has still grown by about 500 lines.

The pacer and the bulk window remain. The window starts at bodies below 2.5 MB/s, which a reference link rarely has, and there the pacer [gains 40 ms](link-pacing.md#each-part-on-real-nodes).
A comparison without them in `benches/cache_loss` ran out of memory, at 7 GB a process. So **the effect of these changes on the main job is not measured.**
