# Figures of development builds

These are from development builds of 0.4.0 and 0.5.0. A range covers three runs; the others are single runs, some on a machine with other load. The linked journal entries have the commands. [A later run](full-scale-release.md) replaces the first two rows.

| Measurement | Result | Target |
|---|---|---|
| [Cache loss on 300 nodes](full-scale-version-5.md): 200M rows, 20,000 queries/s. First queries' p99; failed queries, before [cold replicas](cold-replicas.md) | 333 and 459 ms; **0.6% and 1.2%**, and 9% at twice the rate | 473 ms; none |
| Warm p99 there; failures in a zone's loss; in a deploy | **76 to 82 ms; 77; 17** | 50 ms; 0; 0 |
| [231 processes on 6 cores](congested-membership.md) | Recover; **1,000 are untested** | |
| [Monorepo of 20M rows](ten-million-rows.md) at 100 queries/s, without hard ones: warm median; p99; CPU time | **238; 834; 121 ms** | At 1,000: p99 25; CPU 15 |
| [Cold bursts of 8](cold-bursts.md) at 1M rows on 8 nodes: slowest; that of the mix beside hard queries | **624 to 632; 521 to 609 ms** | 450; 600 ms |
| Monorepo of 2M rows on 8 nodes: warm p99; slowest query when its busiest node is killed | **58 ms**; 326 ms | 13; 750 ms |
| Skewed fleet on 8 nodes: first; later queries' p99 | **472 to 553; 485 to 528 ms** | 450 on 16 |
| [Warm vector queries](where-the-time-goes.md#against-040); the mix with writes: a second and core | **2,279 to 2,447; 670 to 688** | 5,000; 2,000 |
| At 1M rows: CPU time; p99 with writes | **3.4 to 3.9 ms; 18 to 22 ms** | 2; 12 ms |
| Vector search in process, against faiss | **1.3 to 1.4** times as fast | 4 |
| [25 namespaces](union-queries.md): warm p99; slowest of 30 cold queries | 13 ms; **510 ms** | 25; 450 ms |
| [1,000 overlays](overlays.md) of 1M rows, against the base: warm mean; median | 1.27; **1.34** times | 1.3 |
| [Regex with lines](grep-lines-and-fuzzy.md) at 1M rows on 8 nodes: warm; cold median | 18 to 34 ms; 550 to 561 ms | 50; 600 ms |
| [Goodput](congested-membership.md#goodput) at 2; 8 times the capacity | **75% to 92%; 40% to 66%** | 80% |
| [Others' p99](isolation.md) alone; beside a saturating tenant; beside a bulk load | 7.8 to 8.5; 11 to 14; **19 to 21 ms** | At most twice |
| [A zone is killed or paused](failures-at-peak.md) at half the CPU: failed queries; slowest | 0, but **up to 2%** on a busy machine; 591 ms | 0; 750 ms |
| One slow node there: p99 through the others | 16 to **179 ms** | 25 ms |
| A rolling deploy: failures; p99 | 0; 13 to 18 ms, but **38 to 45** on a busy machine | 0; 25 ms |
| The busiest of 102 nodes, against the mean | **2.8** times | 1.3 |
| Cache loss on [`throttled`](request-limit.md); `s3`: first queries' p99 | **0.7 to 1.8 s**; 580 ms | 600 ms |
| [Saves](cheap-saves.md) in virtual time: PUTs; bytes PUT for each byte | 1.07 to 1.09; **10 to 13, plus the roots** | 1.1; 10 |
| [Ingest](ingest-with-routing.md), rows/s: on three nodes; for each core | **24,700 to 37,000; 3,861 to 4,639** | 100,000; 5,000 |
| Into one namespace: 1M rows on one node; 20M on 16 | **16,200 to 18,500; 19,000** | 20,000; 100,000 |
| [Encryption](encryption.md): CPU time of a query from memory; from disk | -4% to 4%; 2% to **11%** | 10% |
| Stored bytes after churn | 1.14 to 1.21 times the vectors and text | 1.25 |
| [Backup](backup.md) of 100,000 namespaces under faults: greatest lag; promotion | 32 s; 23 s | 60 s; 120 s |
| Without faults, its effect on the warm p99; restoring 1.2M rows in place | At most 5%; 0.28 to 0.42 s | 20%; 1 s |

[The figures of 0.2.0](figures-until-0.3.0.md) cover the disk cache, selective regular expressions and the fleet on real machines. [results/](../docs/results/) has their reports.
