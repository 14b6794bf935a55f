# Loads beside queries on a limited link

## Problem

On links of 200 MB/s, the slowest 1% of first keyword queries took 306 to 316 ms. The `tail` section of the `cache-loss` report, which is built from the store's log, shows why:
they read 2 MB, while their node received 14 MB for other queries and 38 to 41 MB for loads. They waited 47 to 52 ms for the link, and 7 to 16 ms for the node.

The bulk window grew until a read was late, and a read is late only below 25 MB/s, with eight or more streams on the link. So it returned to congestion about once a second.

## Change

Once a body of 2 MiB or more has arrived at under 50 MB/s, a busy node's window is at most what its peak rate delivers in 0.1 s, and at least 16 MiB. At 200 MB/s that is two chunks, or about 90 MB/s.

| Real nodes on an idle machine, keyword mix, 40 s, one run each | First queries, p99 ms | Loaded MB beside the slowest 1% | Later p50, ms | Requests; MB a query |
|---|--:|--:|--:|---|
| Halving alone | 304.5 | 37.5 | 3.2 | 8.47; 2.06 |
| A window of at most 20 MiB | 287.8 | 21.5 | 3.3 | 8.79; 1.90 |

The cost: a busy node on a fast link with slow connections also loads at only 100 to 200 MB/s. Idle nodes are not affected.
**Wrong guess:** that a late read could be the evidence. Loads alone settle at four to six streams, which is never late, and on a store with a latency tail reads are late on any link.

While the pending foreground reads need the link for over 60 ms, a busy node also loads only one chunk at a time. In the model, with 20% of the vector searches reading all codes,
that lowers the p99 from 458 to 447 ms; with 2% it changes nothing. Pausing all loads gave 440 ms, but a node whose link stays full would then never become warm.

## What does not help

`cargo bench -p coldtier-storage --bench cache_loss -- 'fleet$' --restart --striped`, two seeds of 60 s in virtual time. `experiments/read-path/loader-switches.patch` has the variants, for `a36f09bd`.

| Variant | First queries, p99 ms | Later queries that are warm | GETs; MB a query |
|---|--:|--:|---|
| **Chosen** | 320 | 58.6% | 8.03; 1.67 |
| Three chunks at once | 327 | 60.2% | 7.93; 1.95 |
| The first use does not count for the priority, as the estimate under a Zipf prior says | 320 | 59.1% | 7.98; 1.69 |
| Also priority by the remaining bytes | 323 | 59.7% | 7.98; 1.70 |
| Both, and one more use before a load | 321 | 59.7% | 8.01; 1.60 |
| Both, and a write and its burst count once | 324 | 58.3% | 8.11; 1.70 |
| Both, and two chunks of 16 MiB | 320 | 58.5% | 7.93; 1.59 |
| Both, and displacement at 1.3 times the priority | 323 | 59.6% | 7.98; 1.72 |

The order of the loader is at its plateau, because the disk is the limit. With 11 GB resident, the best choice of namespaces has 61% of the queries, or about 75% of the later ones, if it were known and loaded at once.

Three designs were rejected on paper or in the model:

- **Staggering the long GETs of one object at the link's rate,** so that a whole scan takes fewer connections from other queries. The p99 was 331 against 330 ms, and 463 against 458 with 20% of whole scans,
  whose own bytes set it. `experiments/read-path/round-pacer.patch` has it, for `54a93bbb`.
- **Pacing the first round of a query whose head is cached,** so that bursts yield to first queries. Without any bursts the model's p99 falls by only 6 to 9 ms.
- **Loading only the indexes of less popular namespaces.** An index is a ninth of the bytes and half of the GETs. But those namespaces get two or three more queries in the minute,
  which saves about as many GETs as the displaced whole loads would.

## The price of a request on a busy node

On a loaded machine, with an earlier tuning of the vector index, a price of 200 KB and GETs of up to 1.5 MiB lowered the foreground GETs of a query from 7.42 to 6.34, and raised their bytes from 0.76 to 0.88 MB (one run each;
the second also had another loader priority). A busy node now uses that price in rounds of up to 4 MB. Its effect on the p99 was not measured on an idle machine.

## Result

Command 1 of `docs/performance.md` with `--reuse-sources --check-count 30`, at `684c6d4f`, on ten cores of a machine that ran little else. No listed query failed, and no checked answer was wrong.
The figures of a third run were lost, except for its slowest 1%.

| Traffic seed | First queries: p99, p99.9 ms | Later: p50, p99 ms | CPU ms; requests; MB a query | First queries with a fourth round |
|---|---|---|---|--:|
| 0 | **412**, 527 | 5.2, 287 | **9.0**; **7.10**; 1.98 | 13 of 2,583 |
| 1 | **412**, 571 | 4.1, 294 | **6.3**; **7.13**; **2.04** | 11 of 2,576 |
| Target | 350, 600 | 15, 350 | 5; 7; 2 | |

The slowest 1% of first queries took 467, 471 and 451 ms. They read 7 to 9 MB, beside 58 to 71 MB for other queries and only 9 to 12 MB for loads, and spent under 10 ms in the node.
So **foreground bytes on a full link set the rest**. Of those 80 queries, 42 had over 100,000 rows, and 9 a fourth round.

The first version of the routed index gave 16% of the first queries a fourth round: a small second segment read its codes before the large one chose its own. That is fixed.
It also read 15.5 MB for synthetic prose at 280,000 rows, with a recall of 0.985, where a looser first probe read 7.8 MB with 0.971. The final index was not measured that way.

Next, in this order: fewer bytes in the largest namespaces; then the two rejected kinds of pacing. The model that rejected them had a p99 of 330 ms and lighter bursts than these runs.
