# Measuring the real shape: the fleet corpus, unattended runs and overload

## Problem

The cache-loss figure was met with a few dozen namespaces on three nodes, and missed several times over with a node's real share: 2,667 namespaces
of mean 50,000 rows. The benchmark could not produce that shape. It also reported only first queries, which the scheduler had learnt to favour.
Two runs on many machines had lost phases to a start time in the past, to generators stopped before they reported, and to a lost store machine.

All timings below come from one 32-core machine at a load average of 65 to 120. They show what the tools cost, and are no figures of the product.

## The corpus

Six nodes need 800M rows, or 1.7 TB. So namespaces are server-side copies, which the simulated store keeps as hard links.

| Question | Options | Choice |
|---|---|---|
| Sizes from few sources | Random draws; quantile midpoints; the mean of each quantile range | Range means. With 24 draws the mean has a standard error of 27%, and midpoints understate the tail. The corpus has mean 50,000 and sigma within 0.02 of 1. **Limit:** its largest size is about 280,000 rows, where the distribution has 1.3% of its namespaces above that; `--sources` raises it |
| Sources in every bucket | Upsert them once per bucket; upsert once and copy between buckets | Copies. The 1.2M rows are about 5.6 GB of JSON, so 100 buckets would take 560 GB from the generator. Each step doubles the buckets that have the sources. A copy between buckets passes through a node and has 10 s, so one that fails is upserted instead |
| A source's bucket | Ask the node; compute it | Computed from the stored format, by trying name suffixes. It works with the released build |
| Edit history | Edit each copy; edit the source | The source, with unchanged contents, so the oracle needs no replay. It must settle before it is copied, or every copy is compacted into bytes of its own. So the fleet has settled histories only; `cold --edits` covers the others |
| Oracle | One per namespace; one per source | One per source, with each namespace's writes applied and undone. A run touches thousands of namespaces |
| Restoring after a run | Rewrite the edited files; delete and copy again | A new copy. It also restores the segments, so repeated runs start from the same state |

Measured with 8 sources and 8,000 namespaces on three nodes of `2fae0cf`: the sources took 60 s and the copies 20 s. A `cache-loss` run with 23 s of traffic took 48 s in all,
with 397 answers compared with the oracle. The store held 1.5 GB before the copies and 3.7 GB after them.

A wrong guess: that growth was first put down to the sources' garbage. It is the heads, about 275 KB each, which are written anew for every copy.

With 24 small sources, copying one at a time took 19 s for each doubling of the buckets, nearly all of it round trips. Three now run at once.

## Unattended runs

| Failure | Options | Choice |
|---|---|---|
| A start time in the past | A larger margin; the next multiple of a minute; agreement | Agreement through a list in the first store's admin API. A margin wastes paid time, and generators that are ready on either side of a minute would disagree. An object in the store would serve too, but the phases inject faults into object requests |
| The generator that drops the caches is lost | Always shard 0; every shard drops; an election for each phase | The election, 1 s ahead. Drops by every shard would be several losses in a row |
| A generator is stopped | Report at the end; after each phase | After each phase, once its requests have finished, on a blocking thread and from records moved out of the driver |
| A store is lost | | Each process is read by itself. Before, one missing store voided every store's counts |
| Merging | Raw records; histograms | Histograms with steps of 0.1 ms, and 1 ms above 100 ms, instead of 2%. Five minutes at 20,000 queries a second are 6M records |

A rehearsal with three generators, two nodes and three stores printed one start time, and took 26 s for 20 s of traffic.

A query that is in flight at the loss can take its namespace's cache miss. That namespace's first query is then a hit. A test with two namespaces found this.
It can affect only the few namespaces with a query in flight, among thousands.

## Overload

Goodput counts an answer by the second in which it arrives, if its attempt took at most 2 s. Counting by scheduled time would credit an overload
with the retries that succeed after it, and counting every answer would credit a node that answers after 30 s.

`2fae0cf` on one core, with two namespaces of 20,000 rows, 10 s of overload and 12 s of recovery (one run; capacity 1,136 queries a second):

| Factor | Goodput | p99 of refusals | Recovery |
|--:|--:|--:|---|
| 2 | 15% | 4.4 s | none |
| 8 | 23% | 10.1 s | none |

The second overload began before the node had recovered from the first, and the generator ran out of its 10,000 connections in both.
The first version reported a send delay of 7 s, which was the backoff: it timed the last attempt instead of the first.

## One owner for the busy namespaces

The write stall of `promise-check.md` needed both busy namespaces on one node. Predicting the placement after a kill would copy the balancer into the benchmark.
Names that hash to one slot have one owner under any placement. The first check of write recovery had a baseline of 97.7%, because writes in flight at the kill
counted toward it, which loosened the check. They no longer count.
