# A store that is congested without a 503

## Problem

[At full size](where-the-time-goes.md) the stores' network carried half of the demand, and 91% to 98% of the queries failed. 58 of 64 stores sent under 100 MB/s instead of 290, mostly in small packets.

## Reproduction

96 node processes on 12 machines of 8 cores, and 4 stores of 4 cores. The fleet has 50,000 namespaces and 1,250 queries a second, so each store has the demand and the namespaces of one at full size.
Each row is one cache loss of 60 s, and then 25 s at half the rate. The runs were in this order, with one binary.

| Nodes | Failed queries | At half the rate | MB/s of a store | Its retransmissions a second |
|---|--:|--:|--:|--:|
| Before, directly after the load | 99.0% | 91% | 54 to 64 | 13,000 to 16,000 |
| **With the two changes below**, restarted | **15.2%** | 1.7% | 423 to 550 | 900 to 1,700 |
| Before, restarted | 98.7% (one of two generators) | | 55 to 62 | 14,000 to 16,000 |

The third row shows that the collapse needs no backlog of maintenance, so the gain is that of the connects. Their two rules were not measured separately.
A fourth run was abandoned: **with the changes, reloading the namespaces (4,800 concurrent deletions and copies) also left a store at 12 MB/s**, with connects that timed out. That led to the change of the pool below.

On a second set of machines, with a later commit:

| Nodes | Failed queries | At half the rate | First queries' p50, ms |
|---|--:|--:|--:|
| With the pool's change, directly after the load | 12.9% | 0.1% | 530 |
| Without it, restarted; the stores began to answer writes with 500 | 12.1% | 0.4% | 910 |
| With it, restarted; the stores answered every write with 500 | 33% | 6.9% | 2,040 |

The stores' disks were probably full; their logs were not kept. So no run collapsed, but **these do not show a gain of the pool's change**, and the reload was not repeated.
The bound on maintenance was not measured by itself either. Both have counts in virtual time. The run at full size has not been repeated.

## Connects

A bucket had at most three pending connects, but a caller that timed out cancelled its own. In a queue of such callers, each got a permit at its last moment and sent a SYN.
So the limit did not bound their rate, and hardly any connect completed. A connect now runs to its end and keeps its permit.

Each connect was also repeated after 20, 60 and 140 ms, which multiplies the SYNs exactly when the round trip is long. After a connect of over 100 ms, the next is not repeated.

The pool also gave each free connection to its oldest waiter, whose timeout was about to close it again: the stores had 3,000 to 5,000 orphaned sockets.
The pool now owns its connects, and after a wait of 250 ms serves the newest request first.

**Wrong guess:** that the limit of three, which ended [an earlier flood](thousand-nodes.md#syn-floods), was a limit on the rate. Its test had no caller that left.

## Maintenance

A timer of a written namespace reads its head, and retried that every 2 s. After a cache loss no such head is cached, and after the load each of the 300 nodes had up to 2,667 timers.
At most 8 of those reads now run at once, and one that fails holds its permit for 2 s. A namespace with a cached head is not affected, so no writer waits for a permit.

## Handovers

A node that gave up its slots listed every namespace that had been queried in 15 minutes, and its successors loaded all of them: about 70 GB for caches of 4 GiB.
It now lists those that it has cached, and those that await a merge. The gain was not measured on real nodes.

| Rejected on paper | Reason |
|---|---|
| The loader drops queued loads beyond the cache's size | Each successor would still read a cache's worth of namespaces that were used once |
| The successor's loader takes over the query rates | They decay at another rate than its own counts, and would displace its busy namespaces |

## Refusing the excess

With those changes, answered first queries still had a median of 1.3 s, and the others failed after their timeouts. Only a 503 narrowed the foreground windows.

The signal is the rate of bodies, which all connections of a bottleneck share. The time to the first byte was rejected on paper: a store that is merely slow would lose queries that it can answer.
While every body for a second has been below 2.5 MB/s, a busy node lets one query at a time read from the bucket. The bucket's queue is then at most one query for each node, and one fast body ends the state.

`cargo bench -p coldtier-storage --bench cache_loss -- congested-100 --restart` has one of 64 buckets under 100 nodes, with half of the bandwidth that its queries need at first.
Each row is one seed of 40 s in virtual time. The model loses no packets, so it shows the queue and not the collapse. [The switches](../experiments/link-pacing/switches.patch) are for `a305253f`.

| Variant | Refused; timed out, of 5,795 | Answered first queries: p50, p99 ms | The same in the last 10 s |
|---|---|---|---|
| Before | 0; 37 | 10,734, 21,665 | 8,554, 14,127 |
| Only the pause of loads, in its first form | 0; 131 | 11,080, 22,675 | 8,912, 14,572 |
| One query at a time, after 2 s of slow bodies | 1,972; 0 | 3,525, 7,873 | 1,950, 4,061 |
| After 1 s | 2,097; 0 | 2,363, 5,336 | 1,994, 3,616 |
| Also two refusals after each admission | 2,403; 0 | 2,041, 4,573 | 1,572, 2,775 |
| After 2 s, with refusals in proportion to the delay | 2,287; 0 | 3,190, 7,771 | 1,463, 2,572 |
| The same without units for hot segments | 4,047; 0 | 2,807, 7,365 | 1,559, 2,612 |
| After 1 s, and with the final rule for loads | 1,833; 0 | 1,992, 4,685 | |
| Unfinished bodies count too | 1,757; 0 | 1,944, 4,503 | |
| A relapse within 2 s counts at once | 1,852; 0 | 1,881, 4,470 | |
| **The state lapses after 2 s without a slow body, instead of 10** | 1,791; 0 | 1,947, 4,943 | |

The bucket sent 85% to 90% of its limit in every row. Further refusals gain a fifth of the latency for a seventh more errors and more state, and were not kept.

Unfinished bodies and relapses matter in a severe overload. At 20 times the bandwidth, no body ended before its deadline, so no evidence arrived. At 6 times, each fast body admitted another second of demand:
answered queries used 76% of the bandwidth, and 92% with the rule for relapses. They use 91% to 99% at 2 to 4 times. At 6 times, 31 of 7,200 queries still exceed a deadline of 10 s.

An independent test found the need for the last row. Short bodies cannot end the state, so a node with namespaces of 10 rows refused 297 of 400 queries after its bucket had recovered.

**Refusals alone keep a node cold.** The busiest namespaces lose most queries, and a load gets only one connection's share. So a segment whose queries have read as many bytes as it has
is read in units, and those queries are not refused. That halves the refusals.

Real processes do collapse. These are command 1 of `docs/performance.md` for 40 s with `--store-arg=--bucket-bandwidth=120`, one run each on a loaded machine.

| Three nodes | Failed queries | Errors | MB/s that the store sent and received |
|---|--:|---|--:|
| `a305253f` | 7,824 of 7,921 | Mostly 503 after timeouts, and failed reads of the routing map | 16 |
| `df54c7f4` | 3,904 of 7,837 | 429; no node logged a 503 | 127 |

## Loads

**Wrong guess:** that loads should stop in a congested bucket. `contended-100` has about the bandwidth that cold queries need.

| Loads while bodies are below 20 MB/s | First queries: p50, p99 ms | The same in the last 10 s | Later queries that are warm |
|---|---|---|--:|
| Continue with 4 MiB in flight, as before | 496, 931 | 344, 469 | 31% |
| Continue, as two chunks of 2 MiB | 667, 1,340 | 369, 528 | 43% |
| With those chunks: stop | 686, 1,227 | 716, 1,146 | 8% |
| With those chunks: stop, unless the queries have cost as much as the whole segment | 725, 1,274 | 745, 1,181 | 27% |
| **Pause at the bytes that the segment's queries have cost** | 482, 889 | 323, 436 | 33% |

Loads are the only way out of the overload, and most of all those of indexes, which come first. Chunks are short only when the node's own link is full.

## A slow link of the node

[300 nodes with about 40 MB/s each](full-scale-version-4.md) never became warm: their loads got 1 MB/s. The suspect was the pacer.
One node with a link of 40 MB/s got 67 queries a second for 80 s after a cache loss, on 24 namespaces of 30,000 rows. Each cell is one run on a loaded machine.

| Buckets | Version | Failed of 5,305 | Median latency in the first four periods of 10 s, ms | MB loaded for each query |
|--:|---|--:|---|--:|
| 1 | `a305253f` | 0 | 2,469; 101; 84; 2 | 0.33 |
| 1 | `b37eb59b` | 202 | 568; 101; 8; 2 | 0.32 |
| 8 | `a305253f` | 339 | Failed; 1,231; 95; 2 | 0.34 |
| 8 | `b37eb59b` | 261 | 1,025; 94; 86; 2 | 0.33 |

Both become warm after 20 to 30 s, so this shows no regression of loads, and does not reproduce that failure. With one bucket, the new version refuses queries that the old one answered within 7.6 s.

The likely cause is untested. The limit of one query applies to each bucket, so with 64 it does not relieve the node's own link, and a load's one connection gets an equal share among dozens.
The pacer does not help there, since it takes no sample below 40 MB/s. A congestion state for the whole node would be the next step.

## What stands in the way

- **Answered queries take 2 s** in a bucket with half of the needed bandwidth. One query for each node is still 300 in a bucket at full size. Real machines have not shown a gain of these rules.
- **The first loss on `throttled`** stays above 600 ms. [No reaction to a 503 can give under 1.1 s](request-limit.md#roofline), so that path is unchanged.
- **The test network.** A store machine carries 290 to 550 MB/s, so the fleet on 300 nodes needs about 130 of them. With the nodes, that exceeds the 2,048 cores that were available.
