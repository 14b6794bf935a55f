# Congestion control

`read-path.md` replaces the mechanisms of this entry.

## Problem

On real machines, first queries after a cache loss had a p99 of 7.9 s (`full-scale.md`). The store's servers ran out of bandwidth and slowed
down without a 503. Each node obeyed its own `--storage-bandwidth`, and nothing limited their sum.

## Reproduction and floor

The simulated store and the model (`cargo bench -p coldtier-storage --bench cache_loss`) got a shared link per bucket and per node. With 12 nodes of
180 MB/s and 3 buckets of 300 MB/s ("dense"), the old code gave a p50 of 1,656 ms and a p99 of 10,958 ms in the model; the machines had given 1,582 and 7,868.
It hedged or timed out 5,860 of 70,969 GETs. "Scaled" is the busiest of 48 such buckets under 300 nodes, and "large" adds a namespace of 1M rows with 800 queries a second.

In the dense case, 107 of 200 namespaces get their first query within 0.5 s. At 8 MB each, that is 0.95 s of the store's bandwidth, so merged reads alone miss
600 ms. At the 2.5 MB that they need it is 0.3 s. With only first queries and no prefetch (`-- --floor`), the model gave about 400 ms if nodes know their link, and 617 ms if they
must find out. Everything else needs at least 22 s: 20 GB at 900 MB/s.

## Design

A bottleneck shares its bandwidth equally between connections. So the transfer rate of any response tells a node what every other node's query gets, and no
message between nodes is needed. The time to the first byte was rejected as a signal on paper: on `tail` it varies more than the delay to be detected.
So was pausing a response body, as in rLEDBAT, because socket buffers hold as much as a chunk.

Rows are cumulative. They have 1 to 4 seeds and the model changed a little between them, so differences under 10% mean nothing.

| Change | Dense: first p99 | Dense: all p50, p99 | Scaled: first p99 | Scaled: all p99 | Large: errors |
|---|--:|---|--:|--:|--:|
| Before, told the link's bandwidth | 10,958 | 5,425, 17,259 | 541 | 13,904 | 14,243 |
| Windows per bucket and link, a class for later queries, no hedge under congestion, idle timeouts | 873 | 1,839, 13,157 | 359 | 4,545 | |
| Less merging; first queries join no queued read (scaled, to 50,000 rows: 1,058 -> 500) | 907 | 1,040, 11,243 | 347 | 4,692 | 15,489 |
| The link's capacity is remembered; later queries merge no gaps | 744 | 312, 10,045 | 312 | 4,835 | 13 |
| The window of chunks is rounded up | 735 | 187, 8,263 | 298 | 2,554 | 0 |
| Objects become hot sooner, which `throttled` needs (300 slow nodes: 530 -> 290) | 702 | 327, 9,477 | 298 | 6,547 | |
| Chunks get connections by their waiting queries | 668 | 248, 7,943 | 294 | 2,556 | 0 |
| Reserves lapse while first queries run | **570** | 240, 8,081 | **295** | 2,517 | |
| Tolerance of stalls, and ranges beside chunks (below) | 705 | 214, 7,533 | 336 | 3,115 | 0 |

The large namespace has three replicas in the first three rows, and two after that.

## Real machines proved the model wrong

The version in the last row but one ran on 12 machines. First queries had a p50 of 565 ms but a p99 of 11.9 s, and 2.1 s in a second loss. After one node was killed, the slowest
query took 5.7 s instead of 964 ms, while the store sent only 260 MB/s. Part of that tail may have been a priority inversion in the queries' memory reservations.

That network loses packets: 0.2% were retransmitted and 5% of SYNs were lost, so single connections stalled for 0.2 to 17 s while the median stayed fast. Three guesses were wrong:

| Guess | Effect | Now |
|---|---|---|
| The rate is total bytes over total transfer time | One stalled connection collapses the window | Rates are weighted by bytes |
| A hedge is useless under congestion | A query of 38 GETs usually meets a stall | A read is hedged when it is slow relative to the measured rate, or receives nothing |
| Queries of a hot object may as well wait for its chunks | They wait seconds when their own ranges take 200 ms | They also read their ranges, up to a bound |

That bound is a real trade-off. The `lossy` scenarios stall 0.3% of all 64 KiB units, and `lossy-12-failover` reloads one node's namespaces.

| Pending range reads of a hot object | Dense: first p99 | Dense: all p90 | Scaled: first p99 | Failover: all p99 |
|---|--:|--:|--:|--:|
| None | 649 | 5,686 | 301 | 1,725 |
| 96 x (rate / target)^4 | 625 | 4,842 | 306 | 1,319 |
| **256 x (rate / target)^2** | 686 | 3,384 | 326 | 920 |
| 96 | 716 | 2,088 | 357 | 696 |

A node failure is far more common than the loss of every cache, so the choice leans towards it.

## Congestion collapse through read fallbacks

With 300 real nodes, 14 buckets and 20,000 queries a second, one bucket did not recover from a cache loss in 8 minutes. It held two active namespaces of 1M rows.
Its machine sent 186 MB/s, while the store started about 430 MB/s of responses, so over half were abandoned.

The first guess was that ranges read beside late chunks bypass the congestion window. They do not. The logs showed another cause: reads of those two namespaces' segments
failed on 200 different nodes. An entry node executes a query itself when the owner answers 503, or nothing for 10 s. There it is a first query, which no window limits.
Such reads shrink the owner's window, so its cache does not fill, and further queries exceed 10 s. Only 306 of 12,392 failed queries were logged by two nodes,
which points to the timeout rather than to the 503.

The model had no routing. With it, in commit `7369873`, `overloaded-300-fallback` reproduces the collapse: a lossy bucket of 186 MB/s, two namespaces of 1M rows with two replicas and
20 queries a second each, and the bucket's share of the other namespaces, for 100 s. Each row is one seed, and latencies are in ms.

| A forwarded query that is slow | First queries: p50, p90, p99 | Errors | GETs | Hedged or timed out | Last query to a segment that fails or exceeds 1 s |
|---|---|--:|--:|--:|---|
| Is repeated by its entry node after 10 s (before) | 551, 30,946, failed | 8,289 | 568,066 | 376,263 | At the end of the run |
| **Gets a 429 after 9 s if its bucket is congested** | 156, 193, 585 | 606 | 66,289 | 995 | At 27 s |
| Waits until its deadline of 30 s | 161, 193, 585 | 17 | 81,235 | 1,264 | At 38 s |

The 429 has a cost where fallbacks were few enough to be harmless: `lossy-12-refusal` refuses 93 of about 24,000 queries, and `lossy-12-fallback` none. Their percentiles differ by under 1%.
The scheduler and the cache are unchanged, so the scenarios without routing were not run again, except for `lossy-12-dense`.

Waiting has the fewest errors, but an entry node cannot distinguish it from a broken connection. [Probes and TCP keepalive](failover.md#fallbacks) now make that distinction, and waiting has replaced the 429.

Still open:

- The fix has not run on real machines. The model's links lose no goodput under load, and it has no writes.
- An owner's 503 still causes a fallback, because that owner alone may have lost its connection to storage. It goes to one node.
- At 60 queries a second for each namespace, none of the three variants finished within 200 s of real time, so that rate is unmeasured. The runs above take up to 5 minutes and 13 GB each.

## What gained nothing

- **Constants.** Target rates from 0.3 to 0.7 of the nominal one, initial windows from 4 to 17 MB and a longer average moved the dense p99 by under 10%.
- **A larger window for waiting queries.** Twice the window cut the dense p99 of all queries from 10.0 to 6.5 s, and raised that of first queries from 744 to 889 ms.
- **Strict priority** between chunks and later queries, in either order. A query joins both kinds of read, so the lower one starves it. They are peers now.
- **Steeper pacing** below one read (square or cube of the deficit) left first queries unchanged and a bucket with only prefetch 35 to 38% idle.
- **At most 24 GETs a round** when saving bytes: dense 875 ms, against 800 with 64. It is 48.
- **Slow recovery after a 503** for all but first queries (one more request per 16 or 64 responses). First queries at production density stayed at 2,327 ms, and all queries went from 2.6 s to 6.8 or 9.9 s.
  The first second decides, before any 503.

## Other findings

- Every round indexed all pending reads of its object. With thousands pending, that took over half of the model's CPU time. It now indexes only those that overlap.
- Forwarding can reorder two queries, so a second query within 10 ms counts as first too. The model has no reordering and shows only the cost: dense 705 -> 776 ms, large 384 -> 460 ms.
  The gain is unmeasured.
- Chunks of 8 instead of 16 MiB took a burst after a first query from 251 to 181 ms, and the p99 of all queries at production density from about 595 to 375 ms.
  They cost six more GETs a namespace, which hurts three nodes on `throttled`: 66 instead of 41 responses of 503 in the model.
  With real processes on six shared cores, the p99 of first queries there went from about 280 ms to between 284 and 349 ms. Chunks of 12 MiB (46 in the model) are the next thing to try.
- A node short of CPU measures slow transfers, saves bytes and so sends more GETs. On `throttled` that is the wrong choice until the first 503.
- Connections are opened at start-up and kept for 5 minutes. Keeping them alive with requests was rejected on paper: four to each of 48 buckets, every 15 s,
  would be 0.19 reads per query. The gain of opening them early was not measured, since a loopback handshake is free.

## CPU contention is not congestion

One slow sample of 20 ms counted as congestion, so a node that was short of CPU split its reads and exceeded the request budget of a cold query.
The window still follows the raw rate, since less prefetch also helps such a node. Everything that spends requests now needs evidence: 4 MiB more must have arrived
slowly than quickly, after subtracting the lateness of a 2 ms timer from each sample. A bottleneck slows every sample, whereas a pause is followed by a burst.

Chunks are 16 MiB again (`cache-loss.md`). That failed the test of a query beside other nodes' prefetch, and led to two fixes:

- A prefetch fixed the length of all its chunks at its start. It now queues one at a time, and shortens that one if congestion begins.
- The window was the mean weight times the mean rate. After a burst, an old high weight met a new high rate and doubled it. It is now the mean of the products.

Halving the initial window, doubling the weight of a long prefetch read and bounding the window's growth did not fix that test.
Long chunks and the wait for evidence cost a restarted node on a slow link: `sharded-300-scaled --restart` rose from 377 to 430 ms.

## More connections for first queries

A bottleneck gives each connection the same rate, so a round ends with its longest GET. The rows are `sharded-12-dense` with 2 seeds of 1.5 s, one change at a time.

| Change | First queries, p99 ms | All queries, p99 ms |
|---|--:|--:|
| None | 753 | 3,915 |
| **GETs of at most 400 KB** | 627 | 3,646 |
| Of 200 KB; of 135 KB | 629; 625 | 3,988; 4,416 |
| An initial window of 2 MB | 686 | 4,040 |
| A target of 0.7 of the nominal rate | 699 | 3,862 |
| Later queries weigh four times as much | 694 | 4,798 |
| Chunks of 1 MiB | 804 | 3,308 |
| 64 instead of 256 pending ranges | 753 | 5,452 |
| A simpler controller that remembers no capacity | 785; p90 629 instead of 534 | 4,726 |
| Only first queries | 407 | |

**Wrong guess:** that a second query within 10 ms need not count as first, since the model shows only its cost. Without that rule, real processes on a slow store had
a p99 of 484, 1,585 and 1,158 ms. In alternating runs of debug builds on a busy machine, it gave 517, 640 and 644 ms instead of 946, 653 and 896.
It now applies only while bandwidth is scarce, where requests matter less.

Later queries still take seconds. The indexes of 200 namespaces are 2.2 GB, or 2.4 s of this store, and the rows of 800 queries a second take over half of it meanwhile.
