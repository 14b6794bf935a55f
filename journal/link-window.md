# One window for a congested link

## Problem

[The limit of one query](store-congestion.md#refusing-the-excess) applied to each bucket. With 40 buckets it did not relieve the node's own link, so the queue formed in the network, where loads had [one connection among hundreds](bugs/collapse-2-cache-loss-on-slow-links.md).

## Design

Every 200 ms the node compares the age of each arriving part of a body with 40 ms plus its offset at 2.5 MB/s. That excludes the store's latency, so a slow or hanging store limits nothing.
After two slow intervals a window holds what the link delivered in one such read. It grows by up to half in each interval that is fast and has a queue, and ends a second after the last queue.

- The node's window follows the lower median of the buckets. A bucket has its own, which starts at twice the node's slowness, so one congested bucket takes only its part.
- Bulk reads have a third, in reads of a 32nd of the window, since TCP shares by connection.
- A query is admitted at its first read, unless more new queries wait than start in 600 ms. Its later reads pass newer queries. Writes are never refused there.
- Leases, conditional reads and all PUTs pass no window.
- No read is hedged under a limit. The refill of the hedge and retry budgets by time is now divided among the buckets: 3 hedges a second for a node, instead of 120 with 40 buckets.

It replaces the congested state of each bucket, `admit_read`, the count of pending reads, and the exemption of segments past their break-even. The pacer and the bulk window remain for links that are not congested, and yield while queries wait for a window.

## What failed

| Attempt | Result |
|---|---|
| Growth after any interval without slow bodies | At 6 times the link's rate, some intervals had hardly any part. The window grew until 80 MB were in flight on 5 MB/s |
| Exempting the queries of resident segments | The loader began all segments, and 6,000 reads queued. Now a segment with a running load is admitted behind 32 further queries, and the loader has at most 12 reads |
| Refusing only after a queue has stood for 300 ms | On paper, each pause admits 2.7 s of work at that load. So a refusal counts for 3 s |
| Short reads for loads whenever bodies are slow | Loads alone then had more connections, and delayed another node's query. They are short only while queries wait |
| One semaphore that bulk reads may exceed | A load kept one connection, and a hot segment of 24 MiB was not cached in 18 s |

A threshold of 20 MB/s was rejected on paper: a store whose connections each have 5 MB/s would be limited to one.

## Measurements

Each row is one run of `cache_loss_on_slow_links_fails_most_queries.py`, on eight cores of a loaded machine. The script requires 80% of the queries from 10 to 40 s after the loss within 2 s, which links of 10 and 5 MB/s cannot carry.
Without the window, the independent test had 22% at 20 MB/s, and after the removal of the units 35% to 43% at 10 MB/s, with loads under 1 MB/s and no recovery.

| Link, MB/s | Buckets | Variant | In time in the first four periods of 10 s | After 100 s | Loads in the first 40 s, MB/s | Demotions |
|--:|--:|---|---|--:|---|--:|
| 20 | 40 | | 49%, 91%, 99%, 100% | | 4.5 to 11.5 | 0 |
| 20 | 8 | BBR, before the fix of demotions | 46%, 91%, 99%, 100% | | 5.0 to 10.0 | 0 |
| 20 | 40 | Queues of 300 ms | 29%, 77%, 96%, 100% | | 3.4 to 8.9 | 0 |
| 10 | 40 | Before the fix of demotions | 14%, 36%, 51%, 43% | 76% | 2.2 to 4.5 | 2 |
| 10 | 40 | | 12%, 38%, 60%, 70% | 100% | 2.3 to 3.0 | 0 |
| 5 | 1 | | 6%, 10%, 25%, 34% | 63% | 1.1 to 1.5 | 0 |

No run evicted a node or gave a wrong answer. The links were at least 93% full while queries were refused, unless nodes were demoted.
Writes succeeded, but for 2% of one period in the fourth row, and 33% and 2% of the first two in the last.

Three runs were discarded, since the generator fell behind. Two had only the removal of the units, in a build without link-time optimization.
**The third had the window, BBR, queues of 300 ms and four retries.** It fell 11 s behind, no query was in time, and each node opened 280 to 580 connections a second. That may be a collapse that remains.

`short_store_slowdown_saturates_link_indefinitely.py` held in its two runs. During the slowdown's period, 60% were in time with only the removal of the units, and 80% with the window.

The first queries' p99 of command 1 in `docs/performance.md` was 355 and 422 ms, against 436 and 435 ms for 0.4.0 in alternating runs. No query failed.
The machine was loaded, and the new builds had other changes too. So these two pairs show no regression, and no gain.

## Next steps

[Lanes and first bytes](link-lanes.md) took these up, and changed the least limit, the queue and the budgets above.

1. Repeat the run with retries, with several generators. Two causes are suspected. The window sees only bodies, so a deep queue that delays first bytes escapes it; the peers' round trip could be a second signal. And a connect to a peer is still repeated after 20, 60 and 140 ms at any round trip.
2. Give the head reads of writes a reserve. They wait behind the backlog of the onset, which at 5 MB/s outlasts their deadline.
3. Measure the main job without the pacer and the bulk window, and delete them if the window suffices.
4. Three runs of each script and of its control, a shaped link of the store, a deploy and a zone's return on slow links, and a test of 30 nodes with packet loss in virtual time.
