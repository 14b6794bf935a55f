# Cold queries in large and edited namespaces

## Problem

The first end-to-end run at 1M synthetic rows took 4 rounds, as planned, but 94 GETs and 110 MB against a budget of 36
and 32. Better calibration ([vector-index.md](vector-index.md)) and codes ([code-width.md](code-width.md)) left the
following. Cells are prose / code; counts come from one node and do not depend on timing.

## Clusters that are not worth a request

The probe covers about a fifth of the 7,800 clusters. Those at its end rarely hold a neighbor, and many lie far from the
others. `extents.rs` weighs each cluster by the neighbors that its rank predicts, and a two-state dynamic program picks the
cheapest extents that drop at most a given weight. The weight is relative to what the probe misses anyway.

| Dropped weight | Recall@10 | GETs | MB | With a 1% filter, MB |
|---|---|---|---|---|
| **0.75** | 0.980 / 0.980 | 53 / 39 | 53 / 47 | 91 / 85 |
| 2 | 0.962 / 0.982 | 44 / 35 | 37 / 34 | 70 / 64 |
| 4 | 0.932 / 0.962 | 42 / 33 | 30 / 26 | 55 / 48 |

These runs had a second segment of about 90,000 rows, and 15 to 40 queries a cell. On one segment and 80 queries a cell,
dropping nothing gave recall 0.984 / 0.985 for 57 / 43 GETs and 68 / 63 MB, and 0.75 gave 0.975 / 0.967 for 45 / 30 GETs
and 37 / 32 MB. A weight of 2 is nearer to the
budget, but 1.5 already gave 0.94 on 12-dimensional test data, whose neighbors thin out faster than the model assumes,
and no real corpus of this size was available. The selection ignores the cache, so that a result does not change when
the namespace becomes warm.

## The compaction policy

A settled namespace may keep a second object of a tenth of the base. Its codes were requested whole beside a filter,
which saves a round only if every segment's are: 11.5 MB at 1M rows, for nothing. Likewise every object under 5 MiB was
read whole. Both decisions are now made for the snapshot, so the policy itself did not need to change.

After 200 edits and SIGKILL, two classes at 50,000 rows sometimes took a fourth round. The rows of the tail, which are
scored exactly, counted as rerank candidates and so triggered the second pass. They no longer count. The edits now cost
about 5 GETs and 0.5 MB.

## The directory in the head

`experiments/root-in-head/large-root.patch` keeps the cluster directory of 1M rows in the head.

| Directory | Head | Rounds: vector, hybrid | Rounds: filtered | Transfer of the head, at 90 MB/s |
|---|--:|--:|--:|--:|
| **In the segment** | 63 KB | 4 | 4 | 1 ms |
| In the head | 1,002 KB | 3 | 4 | 11 ms |

In the head, it saves unfiltered queries 80 ms. A filtered query still needs its postings before it can choose clusters,
so the p99 does not improve. Every commit would write 16 times the bytes and take 10 ms longer, which is half of what a
commit may spend beyond its round trip, and every keyword query would wait as long. The directory stays in the segment.

A second object, read in parallel with the head, would avoid the cost to commits. It needs a name that is known before
the head arrives, so a mutable key, and every cold query of a small namespace would send a second GET for a 404. It was
not built.

## Whole columns

BM25 reads the whole length column: about 1 MB at 1M rows, and ten times that at 10M. Reading only the candidates'
lengths takes another round, in which 16 connections could transfer 115 MB. So columns are read whole, and the unused
partial reads were removed.

## What would close the gap

- **Filters of 0.1% to 10% at 1M rows** read 55 to 80 MB, because their matches are spread over most clusters. A second
  copy of the codes in the order of the filtered attribute would make a directory one range of 104 bytes a match. It
  costs 5% more storage for each such attribute.
- **Top 50 and 100** return rows from 25 or more separate places. Text stored apart from the vectors would make the
  keyword rows a fifth as far apart, but vector queries would then read two ranges for each row.
- **Filtered hybrid search with pasted code** reads all codes (5.8 MB) and 44 posting lists spread over 4 MB.
