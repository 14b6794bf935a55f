# Full scale with format version 4

## Questions for many machines

One machine has neither the disk nor the cores for these.

1. Do 200M rows in 2M namespaces, on 300 nodes at 20,000 queries a second, keep the targets through a cache loss on `brief` and `throttled`, a slow node, a zone's loss and a deploy?
2. Does the monorepo keep its targets at 20M rows and 1,000 queries a second on 16 reference nodes?

The rehearsal with 300 and 1,000 processes needs one quiet machine of 32 cores. At a load average of 370, four nodes evicted each other during the load.

## Rehearsals on one machine

```sh
coldtier bench load --nodes 8 --corpus scaled --scale 0.02 --concurrency 6 --skip-delete --disable-backpressure --data-dir DIRECTORY
coldtier bench run scenario --nodes 300 --zones 3 --shared-cores 26 --node-arg=--threads=2 --node-arg=--memory-cache-size=192MiB \
  --node-arg=--disk-cache-size=0 --node-arg=--spare-connections=8 --store-arg=--client-bandwidth=200 --corpus scaled --scale 0.02 \
  --skip-load --data-dir DIRECTORY --rate 3000 --warmup 5s --check-count 3 --phases-file PHASES
```

That is 15% of the full rate, without a namespace of 1M rows. Each column is one run. The first run's disk was full, so it was repeated, and **its collapse was wrongly blamed on the disk.**

| 300 processes | `a305253f` | Again | With the shared probe | `88309ec1` |
|---|---|---|---|---|
| Cache loss of 15 s: first; later queries' p99, ms | 408; 540 | 599; 680 | 334; 334 | 394; 364 |
| 100 killed, through live nodes: failures; slowest, ms | 0; 1,011 | 0; 540 | 0; 986 | 0; 663 |
| They return: failed queries; saves | **43%; 92%** | 0; 0.9% | **36%; 92%** | 0; 1 of 3,695 |
| ... reads that got a 503 | 20,590 | 50,320 | 7,560 | 0 |
| Deploy, 60 at a time: failed queries | | 0 | **75%** | 0 |

The last column has the fix of [the joiners' proofs](bugs/joins-throttle-the-map.md), and the pacing of reads. The two runs that completed had no violation in 519,000 versions and 35 answers each.

**1,000 processes collapsed in both runs,** with 4,000 namespaces and 1,000 queries a second. They use 14 to 18 of the 26 cores when healthy.
On `a305253f`, a cache loss and the kill of 333 failed no query through live nodes, but their return saturated the cores for good. On `88309ec1`, the simultaneous start did, and no phase ran.
Starved nodes take themselves for paused, are evicted and join again, and that work keeps them starved. A node had a fortieth of a core.

## 20M rows

[The monorepo](ten-million-rows.md) misses every target by far. At a tenth of its rate it already refused 1.4% of the queries, so the full rate and its faults were not run.
A plain client's floor for three rounds and 1.6 MB was 263 to 291 ms at p50, and 300 to 333 at p99. 100M rows would have loaded for 90 minutes, and were not tried.

## 300 nodes

Commit `b37eb59b`, 200M rows in 2M namespaces, 20,000 queries a second. The load took 8 minutes; twelve of its 150 shards were restarted on faster machines.
**The machines were too few for the targets' hardware:** four or five nodes shared 8 cores and one tunnel of about 200 MB/s, so each had a quarter or a fifth of a reference link. [The run of 0.2.0](full-scale-version-2.md) had a machine for each node, and 64 stores.
Here 40 stores had 4 cores each. The idle floor was 265 to 303 ms at p50, and 312 to 381 at p99.

```sh
coldtier serve --threads 4 --capacity 2 --zone ZONE --memory-cache-size 4GiB --disk-cache-size 4GiB --spare-connections 8 --store ...
coldtier bench run scenario --corpus scaled --skip-load --rate 20000 --phases-file PHASES --start-at TIME --shard INDEX/24
```

The first run had 75 machines, and was stopped after three losses. The store with the routing map had lost 54% of its CPU time to its host; 85 nodes were marked slow, and 40 were outside the map.
For the second, that store moved to a faster machine, and the 300 nodes to 60 machines, without the slowest twelve. **It was worse, so the slow store was not the cause.**

| Failed queries; p50, ms | First run | Second run |
|---|---|---|
| Steady | | 0.5%; 57 |
| Cache loss | **16%**; 694 | **34%**; 3,986 |
| A second loss | 6.1%; 95 | |
| Loss on `throttled` | 3.2%; 33 | 50%; 27,411 |
| Then a zone is killed; returns; 60 nodes are deployed | | 50%; 31%; 38% fail |

The second run never recovered from its first loss, so its later rows say nothing about their faults. The slow node was not reached. Half or more of the generators' reports were lost; the rows are from 5 to 12 of the 24.
In the second run, 15% of the first loss's failures were queries that the generators had no file descriptor for.
Eight generators checked 920,500 versions and read back 9,900 writes without a violation. **No answer was compared with the oracle:** the first run was stopped before its check, and had left its edits.

### Where the time went

The first loss of the first run. The limit is 80 ms for each round, plus the query's bytes at 50 MB/s. Only answered queries count.

| First queries, ms | Total | Limit | Head | Further rounds | Computing | Client, entry node and forwarding |
|---|--:|--:|--:|--:|--:|--:|
| Middle 10% | 504 | 94 | 150 | 18 | 0.6 | 249 |
| Slowest 1% | 17,105 | 105 | 3,589 | 1,335 | 0.9 | 12,080 |

Half of the sampled nodes answered a quarter of their queries warm after 5 s, 90% after 24 s, and the last never.
The fastest 90% of the machines were 61% busy, 14% stolen and 25% idle, and their disks 1% busy. The slowest 10% had 32% stolen, and a third of the queries.

| Median machine, seconds 5 to 30 of a loss | First run | Second run | Second run, before the loss |
|---|--:|--:|--:|
| Received, MB/s | 138 | 196 | 68 |
| One of its nodes: foreground; bulk, MB/s | 25; 1 | 27; 1 | 1; 7 |
| That node's GETs; hedges, a second | 386; 80 | 412; 114 | 9; 0 |
| Connects begun, a second | 3,824 | 6,396 | 297 |
| Retransmissions, a second | 4,210 | 8,396 | 162 |
| A store: MB/s sent; connections accepted | 211; 708 | 296; 1,093 | 96; 25 |

### What stands in the way

The shortage of bandwidth is the test's. That the cluster stays down is the product's, and these counters show three mechanisms. None was isolated.

- **Loads get no share of a saturated link.** With 1 MB/s of them, the caches never fill, and the cold demand stays. Two minutes later the counters were the same.
- **Connects and hedges multiply.** In the second run the nodes began 380,000 connects a second, and all machines accepted about 60,000. A quarter of the GETs were hedges, on links that were full.
- **Nodes are evicted for a congestion that all share.** Probes and forwards wait in the same queue as the stores' replies. Each eviction moves slots to cold nodes, and their reads need the head until they are active.
