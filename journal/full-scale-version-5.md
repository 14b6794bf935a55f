# Full scale with format version 5

## Questions for many machines

One machine has neither the cores nor the disk for 200M rows in 2M namespaces at 20,000 queries a second. [The last run](full-scale-version-4.md) shared each link among five nodes, and collapsed.

1. With a machine for each of 300 nodes, does a cache loss fail no query, and stay within 1.2 times a plain client's p99?
2. Do the [link window](link-window.md) and the [local delay](local-delay.md) end the collapse, also on `throttled`, in a zone's loss and return, in a deploy, and at twice the rate?
3. What do the busiest namespaces cost? A tenth of the scale has a tenth of their rate, so it does not show that.

Both of the first two answers are no, and the third is the reason.

## Method

Commit `bda1437c`, a release build. 300 nodes had a machine of 3 cores each, 64 stores one of 4, and 24 generators shared 12 of 8. Each phase ran once.
The machines' network is a tunnel in user space: it carries about 150 MB/s for a node and 270 for a store, and takes half of a busy node's cores. Processors differ by up to a factor of two.

```sh
coldtier serve --zone ZONE --memory-cache-size 6GiB --disk-cache-size 12GiB --store ...
coldtier bench load --corpus scaled --skip-delete --disable-backpressure --concurrency 3 --shard INDEX/144
coldtier bench run scenario --corpus scaled --skip-load --rate 20000 --phases-file PHASES --check-count 3 --start-at TIME --shard INDEX/24
```

A rehearsal on 30 machines with a tenth of the corpus and rate failed no query through a live node, in a cache loss at once and twice the rate, a zone's loss and a deploy. Its p99 after a loss was 306 ms for first queries, and 180 for later ones.

The plain client read 200 KB, then 6 times 200 KB, then 10 times 20 KB, from 30 of the nodes' machines. Its p50 was 269 ms and **its p99 394 ms** while the cluster was nearly idle, so the target is 473 ms. During the second loss, from 15 machines, they were 273 and 521.

## Results

All 24 generators reported. They checked 14.2M versions, compared 1,593 answers with the oracle and read back 626,963 writes, without a violation. 162 further checks were undecidable.

| Phase | Queries | Failed | First queries: p99 ms | Later: p99 ms | Failed saves |
|---|--:|--:|--:|--:|--:|
| Steady | 601,357 | 1 | 200 | **82** | 0 |
| Cache loss | 1,198,243 | **7,386** | 333 | **2,557** | 333 |
| A second loss | 1,199,837 | **13,980** | 459 | **Failed** | 601 |
| Loss on `throttled` | 1,198,260 | **6,430** | 380 | **2,419** | 394 |
| The 30 s after it | 600,083 | **2,188** | 202 | 160 | 0 |
| One node has 24 competing processes | 401,061 | 0 | 196 | **76** | 0 |
| A zone is killed | 600,498 | **77** through live nodes | | 330 for all through those | 342, through any node |
| It returns with empty disks | 799,254 | **217** | 348 | 223 | 12 |
| Deploy, 50 nodes every 23 s | 2,998,088 | **17** | 223 | 102 | 40 |
| Loss at twice the rate | 2,394,353 | **208,418** | 18,444 | **Failed** | 8,913 |
| The 20 s after it, at the usual rate | 399,713 | **32,343** | Failed | **Failed** | 1,193 |

In the last two rows, 88,924 and 19,696 requests were not sent, since two generators on one machine had used their file descriptors. The other generators were back at under 0.3% of failures, except for the two with the namespaces below.

## Where the time went

The first loss. The limit is 80 ms for each round, plus the query's bytes at 150 MB/s. Only answered queries count.

| Queries, ms | Total | Limit | Head | Further rounds | Queue for a thread or memory | Computing | Client, entry node, forwarding and a replica's check |
|---|--:|--:|--:|--:|--:|--:|--:|
| First, middle 10% | 97 | 81 | 88 | 0 | 0 | 0.3 | 10 |
| First, slowest 1% | 504 | 166 | 134 | 153 | 0 | 1.3 | 211 |
| Later, middle 10% | 7.2 | 0 | 0 | 0 | 0 | 0.4 | 7 |
| Later, slowest 1% | 2,282 | 97 | 140 | 575 | 407 | 12 | 1,144 |

Half of the nodes answered 80% of their queries warm after 4 s, 90% of them after 8 s, and the last not within the minute. The stores sent 13 to 17 GB/s for five seconds, at which the 130 GB of the first 12 s need 8 s.

| Seconds 0 to 10 | Computing, with the tunnel | Stolen | Idle | Disk busy | Received; sent, MB/s |
|---|--:|--:|--:|--:|---|
| Mean node | 34% | 5% | 61% | 1% | 42; 3 |
| Mean store | 34% | 5% | 60% | 7% | 6; 190 |
| The four replicas of two namespaces | 77% | 17% | 6% | 1% | 67; 5 |

**The last ones had more work.** Two namespaces had 7,271 of the 7,386 failures: one of 46,000 rows with 820 queries a second, and one of 1M rows with 206.

- Each kept two replicas, although 290 nodes were mostly idle. Those sent 1,100 to 1,800 small GETs and up to 220 hedges a second, which filled their cores at 50 to 90 MB/s.
- Their loads got 1 to 7 MB/s at first. The replica of 1M rows was still cold after a minute. Without queries, the same machine loaded it in 15 s.
- After 4 to 10 s a saturated replica found itself slower than its peers, and left. The other then had every query. At twice the rate, 41 nodes did so in a minute, and the busiest namespace got a cold replica every 10 to 15 s.

[Cold replicas](cold-replicas.md) has the changes.

## What else it showed

- **The warm p99 of 76 to 82 ms** is 93% outside the answering node. 17 generators saw 35 to 50 ms. Five on three machines saw 71 to 122 for namespaces of any size, and two saw 116 and 119 because of the two namespaces above.
  Probably a replica's check waits for an owner that commits 41 writes a second on three cores.
- **The load took 8 minutes,** of which the last three were for the ten namespaces of 1M rows. One merge of that size takes up to three minutes here, and its writers wait for it.
  At a median of 78% of the cores, the load caused 143 demotions and 15 evictions of running nodes.

## Questions for the release

Recall fixes, task budgets and pins have changed the query path since, and the cold replicas have never run at this size.

1. On 30 machines: do the busiest namespaces still survive a cache loss as in [cold replicas](cold-replicas.md#measurements)? One machine has neither their links nor their cores.
2. On 300 machines, with the release's code: how many queries does a cache loss fail now, and is every checked answer right?

[The release's run](full-scale-release.md) has the answers.
