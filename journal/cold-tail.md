# The heaviest cold queries, and large namespaces

## Problem

On real machines the fleet's first queries had a p99 of 470 ms, and the largest namespaces were blamed. At 1M rows a query took four rounds, and 10M rows were unmeasured.

The reports of those runs only half support the blame. Across the classes, the p90 grows by about 20 ms a MB and 0.9 ms a GET. But namespaces under 10,000 rows,
which read 0.56 MB, had a p99 of 370 to 425 ms, and half of one run's 40 slowest queries read under 2.5 MB. So fewer bytes shorten that tail, and cannot alone bring it to 350 ms.

## Method

The example `cold_reads` of `coldtier-bench` runs the benchmark's sources and query classes in process, with a copy of the planner, and prints each round. Its fleet has 24 sizes, every third one edited.
For the build before this work it gave 14.1 GETs and 1.49 MB, where 240 queries through a node gave 14.8 and 1.44.

The 200 prose queries of a real corpus could not separate the variants, so Django (49,875 rows) and the large corpus (320,000 rows, 384 dimensions) got 2,500 more each. Both were tuned on.
*Cost* is MB plus 0.1 a GET, for prose, interpolated to a recall of 0.96. Each cell is one build, and builds differ by about 5%.

| The fleet's largest source, 278,683 rows, before | Head MB | Round 2: GETs, MB (needed) | Round 3: GETs, MB |
|---|--:|---|---|
| Vector, prose | 0.65 | 16.4, 4.20 (3.19) | 13.6, 0.53 |
| Keyword, code | 0.65 | 27.0, 2.48 (1.69) | 8.2, 0.16 |
| Hybrid, code | 0.65 | 35.5, 5.78 (3.96) | 11.1, 0.39 |

## Clusters

| Cost | 278,683 synthetic | Django | Large corpus |
|---|--:|--:|--:|
| Before | 7.48 | 2.67 | 9.79 |
| Ordered by Ward's dendrogram, prototype | 6.66 | 2.42 | 9.22 |
| **The same in the product** | 6.73 | 2.61 | 8.57 |
| *Each of the following is added to the prototype* | | | |
| Single clusters moved to their best position | 6.68 | 2.42 | 8.66 |
| No replica within 16 clusters of its row | 6.70 | 2.35 | 9.08 |
| 1,200 candidates for a replica instead of 512 | | | 8.75 |
| Replicas of 80% of the rows instead of 40% | | 2.24 | 8.58 |
| 48 branches a level instead of 16 | 6.33 | | 9.44 |
| Clusters of 400 rows instead of 64 and 128 | | 3.02 | 9.68 |

At unchanged prices the new order saves the fleet only 3% of its GETs and no bytes; the rest of its gain is recall.
Columns from 100,000 rows now replicate 70% among 1,024 candidates, for about 1% of the stored bytes. Smaller ones would gain too, but they are most of what ingest builds.

**Wrong guess:** that k-means should weigh each direction by its variance, since queries do. A weight of the variance's fourth root raised the synthetic cost to 9.80.
The opposite, an exponent of -0.15, lowered it from 6.66 to 5.98, which was the largest gain of all. On the large corpus it raised the cost by 7%, and -0.3 by 31%:
it exploits how the synthetic subtopics are generated. The prototypes are in `experiments/cold-reads/prototypes.patch`.

### Three rounds at any size

Clusters had at most 128 rows, so the directory left the head at 380,000. But a GET at 1M rows spans about 50 such clusters, and smaller ones than that add little.

| Rows a cluster, at 1M rows | Rounds | Head MB | Prose at recall 0.96: GETs | MB |
|--:|--:|--:|--:|--:|
| 128 | 4 | 0.28 | 38.0 | 11.2 |
| 256 | 3 | 0.83 | 41.5 | 11.6 |
| **400** | 3 | 0.79 | 41.8 | 9.8 |
| 1,000 | 3 | 0.61 | 44.4 | 11.0 |

These are extrapolated from 500 queries. With 1,000 queries and the product's prices, the old build has recall 0.966 for 46.5 GETs and 16.7 MB, and the new one 0.965 for 49.4 and 15.0.
A column now keeps about 2,400 clusters up to 10M rows. The costs are longer residuals, and so more rerank rows, and a head that is 0.5 MB larger, which adds a calculated 6 ms to each commit at 1M rows.
A filter on an unordered attribute can also skip fewer clusters: 0.1% of 1M rows reads 17 MB in 125 GETs, instead of 12 in 142. From 1% the bytes are the same.

The large corpus is all Python. An attribute with one value got no buckets, so its `language` filter took a fourth round. It now gets them.

## The planner

Beyond 24 GETs the planner doubled the price of a request, which added up to half to exactly the heaviest rounds. The price is now a 32nd of the needed bytes, from 100 KB.
The longest GET is the geometric mean of those bytes and 340 KB, from 1 MiB. Cells are mean GETs, mean MB and p99 MB of the mix, with the new cluster order:

| Planner | Fleet | 250,000 rows | 1M rows |
|---|---|---|---|
| Doubling | 13.7, 1.48, 6.4 | 27.0, 3.74, 9.3 | 40.6, 10.9, 28 |
| **A 32nd** | 13.7, 1.47, 6.0 | 28.0, 3.60, 9.1 | 39.6, 11.1, 29 |
| Doubling, and no object read whole beside a large one | 13.7, 1.43, 6.4 | | |

The last was not adopted: it leaves the tail as it is, and later queries would miss that object. A least length of 700 KB would save the slowest queries at 50,000 rows about 2 ms, for a further GET in the commonest rounds.

## The cap on a probe

A probe above 27% of the codes could drop 8% of its predicted neighbors. Allowing 15% above 22% took prose at 278,683 rows from 5.2 to 4.5 MB, and its recall from 0.973 to 0.962.

**Wrong guess:** that only unusual queries reach the cap. On 250,000 weakly clustered Gaussian vectors every query does, and recall fell from 0.951 to 0.920.
The cap is therefore never below the segment's calibrated depth, which is 43% of the rows there and 12% to 24% in the other corpora. That gives 0.969, for 25 MB instead of 22.

**Wrong guess:** that one build shows the margin. The fitted temperature varies by 7% between builds of the same rows. With the lower cap, five builds of the large corpus had 0.959 to 0.964,
and nine others, on a subset with the shortest queries, 0.945 to 0.958. The product allows **12% above 27%**, for which the five have 0.962 to 0.969; the subset was not repeated.
That gives back 0.5 MB of the fleet's p99. A steadier fit, or first-pass bounds of 1.4 standard errors (0.003 of recall for one GET), would let the cap fall again.

## All steps together

| Mix | Rounds | GETs | Mean MB | p99 MB |
|---|---|---|---|---|
| Fleet | 3 | 14.1 to 13.9 | 1.49 to 1.46 | 6.4 to 5.8 |
| 1M rows | 4 to 3 | 39.8 to 39.6 | 11.6 to 11.5 | 32 to 29 |

Prose on the large corpus reads 4.9 MB in 38 GETs at recall 0.965, where 0.96 took 5.5 MB in 43.

## 10M rows

The last merge of such a namespace needs about 90 GB for its inputs, scratch files and output. So the segment was built in process, and uploaded by a temporary patch of the node.
In process, with the lower cap and 200 queries a cell, for prose / code:

| Class | Recall@10 | GETs | MB |
|---|---|---|---|
| Vector | 0.955 / 0.968 | 132 / 66 | 94 / 83 |
| Keyword | | 26 / 52 | 22 / 49 |
| Filtered | 0.977 / 0.985 | 51 / 40 | 44 / 41 |
| Hybrid | | 136 / 107 | 110 / 126 |
| 50% of the rows | 0.974 / 0.975 | 130 / 83 | 148 / 133 |
| Excluding | 0.962 / 0.964 | 136 / 72 | 106 / 94 |

The mix takes three rounds, 81 GETs and 75 MB. A first build with clusters of 2,600 rows read 64 MB, but its prose had 0.937 over 60 queries, and broad filters took a fourth round.
A benefit of 3 instead of 4 saves 12% of the bytes and leaves 0.945. With bounds of 1.5 standard errors as well it leaves 0.954; that was not adopted, since it also moves the triggers of the second pass.

Through a node on 8 busy cores, three runs of 78 queries had a p50 of 340 to 351 ms and a p99 of 622, 513 and 621. The slowest 2% spend 150 to 240 ms between the rounds,
although such a plan computes for at most 30 ms in process. The rest is probably the receiving and copying of about 200 MB; it was not profiled.

## Outliers in small namespaces

`scripts/time_cold_queries.sh` alternated `05b7116` and `2fae0cf`, each with its own bench, on an idle machine without AVX-512, with the data on a disk. The slowest query of each run, in ms:

| Rows | `05b7116` | `2fae0cf` |
|---|---|---|
| 100 | 90, 109, 124 | 91, 90, 90 |
| 1,000 | 186, 223, 227 | 188, 183, 183 |
| 1,000, edited | 230, 236, 211 | 188, 190, 191 |

The medians are equal, and the extra time is outside the rounds. To separate the node from the bench, all four pairs of builds ran three times at 1,000 rows on another machine,
with AVX-512, four classes and the data in memory. The new nodes' slowest query was 181 to 183 ms with either bench, and the old nodes' 183 to 200. So the outliers did not reproduce, and their cause is open.
The next step is the same four pairs with the data on a disk that other clusters write to.

## kNN

1% of 1M rows at 768 dimensions are 72 MB of row blocks, in up to five rounds. The first version of the new price read 916 MB for them, since their gaps are shorter than a 32nd of such a round.
It now applies only while the gaps are at most the needed bytes. The plan itself is unchanged: the codes cannot exclude a row with certainty.

## What did not help

| Attempt | Result |
|---|---|
| A temperature for each query, from the spread of its scores or its nearest centroid | Code reads 10% to 20% less and loses recall in proportion; real prose gains nothing |
| No bound on the neighbors that the rerank drops, at a higher price | The large corpus's p99 falls from 233 GETs to 73 at equal recall, since its hardest queries have hundreds of candidates. Data on which every query is like that would lose its recall |
| 320 to 512 components in a projected code, and other gains | Within 0.8 row GETs |
| A lower benefit for the vector subquery of a fusion | Not built. It would save about a MB of the heaviest class, but a fusion would differ from that of its subqueries' own results |

The GETs at 250,000 rows and above remain over their budget. Rerank rows take 15 to 29 of a prose query's, and pasted code reads about 30 posting lists. Only more bytes would merge those:
the highest prices that were tried gave the mix 25.8 GETs at 250,000 rows, and raised the fleet's p99 to 5.8 MB.
