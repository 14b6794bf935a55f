# Full scale with the release's query path

This answers [two questions](full-scale-version-5.md#questions-for-the-release), with the machines, commands and phases of that run. Each phase ran once, on machines whose network is a tunnel and whose processors differ by up to a factor of two.
The two runs had different machines, so a small difference between them means nothing.

## 30 machines

Commit `ecfa562b`, with the busiest namespaces of [cold replicas](cold-replicas.md#measurements). No query failed in a cache loss at the usual rate, and 141 of 115,000 at twice the rate.
The p99 was 2,302 ms for the namespace of 820 queries a second, 1,043 for that of 1M rows and 521 for the others. 24 of the first one's 1,788 saves were refused. So the fixes of recall and budgets have kept that gain.

## 300 machines

Commit `780cfd1e`, a release build: 200M rows in 2M namespaces, and 20,000 queries a second. Later commits change backups, the refusal of a late poll and the deletion of test objects.
The 24 generators checked 14.6M versions, compared 1,627 answers with the oracle and read back 652,947 writes, without a violation. 117 further checks were undecidable.

The plain client's p50 was 265 ms and its p99 341 ms during the first warmup, so the target is 409 ms. During the second loss they were 267 and 545.

| Phase | Queries | Failed; before | p99 ms: all; first; later | Later, before | Failed saves |
|---|--:|--:|---|--:|--:|
| Steady | 599,252 | 2; 1 | 94; 209; **65** | 82 | 0 |
| Cache loss | 1,198,134 | **347**; 7,386 | 215; 300; 207 | 2,557 | 140 |
| A second loss | 1,200,302 | **1**; 13,980 | 226; 297; 217 | Failed | 154 |
| Loss on `throttled` | 1,197,974 | **1**; 6,430 | 281; 308; 270 | 2,419 | 109 |
| The 30 s after it | 599,472 | 1; 2,188 | 91; 197; **68** | 160 | 0 |
| One node has 24 competing processes | 400,633 | 0; 0 | 112; 206; **104** | 76 | 0 |
| A zone is killed: through live nodes | 588,262 | 0; 77 | 315 | 330 for all | 33 |
| It returns with empty disks | 800,514 | 0; 217 | 185; 251; 183 | 223 | 0 |
| Deploy, 50 nodes every 23 s | 2,997,126 | **13**; 17 | 96; 212; 80 | 102 | 9 |
| Loss at twice the rate | 2,398,962 | **1,329**; 208,418 | 394; 345; 399 | Failed | 101 |
| The 20 s after it, at the usual rate | 400,109 | 0; 32,343 | 89; 190; 37 | Failed | 0 |

With the requests that were sent to its killed nodes, the zone's loss failed 5,185 queries and 336 saves. Before the loss on `throttled`, one node's call to drop its caches got no response, so it may have kept them.
Four of the single failures are connections that closed before a response; their cause was not traced.

The p99 meets the target in each loss at the usual rate, and the loss at twice the rate fails no query after 10 s. **The targets of no failed query and of a warm p99 under 50 ms are missed.**

## Where the time went

The first loss. The limit is 80 ms for each round, plus the query's bytes at 150 MB/s. Only answered queries count.

| Queries, ms | Total | Limit | Head | Further rounds | Queue for a thread or memory | Computing | Client, entry node, forwarding and a replica's check |
|---|--:|--:|--:|--:|--:|--:|--:|
| First, middle 10% | 92 | 81 | 86 | 0 | 0 | 0.3 | 6.5 |
| First, slowest 1% | 415 | 208 | 159 | 211 | 0.1 | 1.5 | 44 |
| Later, middle 10% | 6.8 | 0 | 0 | 0 | 0 | 0.5 | 6.6 |
| Later, slowest 1% | 903 | 134 | 39 | 749 | 3.9 | 5 | 101 |

Half of the nodes answered a quarter of their queries warm after 5 s, 90% of them too, and the last after 16 s.

| The whole minute | Computing, with the tunnel | Stolen | Idle | Disk busy | Received; sent, MB/s |
|---|--:|--:|--:|--:|---|
| Fastest 90% of the nodes | 17% | 3% | 81% | 0.3% | 11; 3 |
| Slowest 10% | 30% | 3% | 68% | 2% | 35; 5 |
| Mean store | 12% | 3% | 85% | 4% | 6; 54 |
| Busiest store | 22% | 1% | 77% | 5% | 32; 122 |

**The last ones had more work, and waited for storage.** The p99 of all queries was 2.3, 1.3 and 0.8 s in the first three seconds, and under 360 ms from then on.

## What stands in the way

- **Failed queries.** Nearly all of the first loss's 347 were reads of one namespace's segments that were refused or timed out, in its first 13 s. The same namespace failed none in the next two losses. Whether its store's machine was slow was not isolated.
  [Nothing orders the loads](concurrent-loads.md) of different nodes from one bucket.
- **Refused saves.** Nearly all are of two namespaces, and say that writes arrive faster than they commit. On 30 machines, those came in the first 2 s of the loss. On one machine, 41 saves and 170 queries a second take 0.8 cores, half of it in merges.
- **The warm p99.** One generator's machine had a median of 23 ms against 5 to 8 on the others, and a p99 of 2 s. The later steady phases had 68 and 37 ms. The time is outside the answering node, and its cause was not isolated.
- **The deploy.** Twelve queries were refused by full queues, and five writes by a node that was evicted while it held them.

## What else it showed

During the bulk load, one node was evicted five times. Five others concluded that their large packets to it were lost, and [sent small ones](bugs/short-timeout-hides-loss-of-large-packets.md) until their restart. No packet filter was in place.
Whether that machine's tunnel really dropped large packets, or the check mistook an overloaded peer for that, is unknown.
