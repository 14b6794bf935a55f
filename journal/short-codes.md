# Short codes for the unlikely clusters of a large column

**They were withdrawn,** since they [lowered the recall](bugs/short-codes-miss-rare-topics.md). `experiments/short-codes.patch` restores them, after that of the denoised estimates.

## Problem

A vector query reads the codes of a fifth to a quarter of a large segment, at 111 bytes a row ([10M rows](ten-million-rows.md)). In process, prose on 1M synthetic rows read 27 MB, and 69 MB at the 99th percentile.
On 3M rows in two units it read 88 MB. In a NumPy model of 500,000 rows, the nearest 3% of the clusters held 90% of the neighbors. So most bytes are read for the last tenth.

Figures are from `cold_reads` and `vector_benchmark`, with temporary switches and one build each. Counts repeat exactly. With 200 to 300 queries, 0.003 of recall is noise.

## What the recall fix had cost

Nobody had measured the [cosine bounds](cosine-bounds.md) above 220,000 rows. Cells are recall@10 and MB for prose, on the same segments.

| Column | Without the fix | With its isotropic margin | And with its bounds | Clusters with a bound |
|---|---|---|---|---|
| 1M synthetic rows | 0.982, 27.0 | | 0.982, 27.2 | 12 |
| 3M in two segments | 0.976, 86.5 | | 0.976, 88.0 | 10 in each |
| Linux, MiniLM, 497,000 rows | 0.966, 14.5 | 0.971, 17.7 | 0.974, **19.4** | Not counted |

Chance bounds are no regression. Real prose of 384 dimensions pays a third more, mostly for the margin. That was left, since the margin is what gives rare topics their recall.

A segment of 0.4.0 is still read mostly whole until its rewrite. Its bounds can only come from comparing its residuals, which is what the rewrite does. A lower default would have to cover the measured bounds of up to 0.92. No change was made.

## Options

| Option | Result |
|---|---|
| Clusters in a partly whitened space (NumPy, 500,000 rows) | 98% of the prose neighbors are in 10.8% of the rows instead of 11.4%; of code, in 5.3% instead of 7.7%. [Real data lost](cold-tail.md#clusters) with such clusters |
| A whitened score of the centroids | No gain for prose at exponents from 0.25 to 1, and a tenth for code |
| Requests at 100, 30 or 8 KB instead of about 275 | Prose at 1M rows: 25.0 MB in 58 GETs, 22.7 in 119 and 22.1 in 275, for 0.985 to 0.990. At equal recall, 19.8 MB in 109 GETs. Those requests grow with the segments |
| Not scanning the unlikely clusters that a request covers | A fifth fewer codes at equal recall and bytes, with 3 more GETs. Not adopted, for lack of a check on other data |
| Half the bound on the misses, and half the price | 13.7 MB for a recall of 0.933 |
| Replicas; partitions by vector region | Not repeated. They gained [6%](cluster-refinement.md#what-gained-too-little) and [lost](shared-bounds.md#what-stands-in-the-way) |
| The directory of 1M rows in the root | Saves a round, but every save would upload 1.6 MB more. Not built |
| Only short codes (NumPy) | With 256 or 384 bits, prose needs 220 or 100 rows to lose 2% of its neighbors. With 128 bits, thousands |
| **Full codes for the likely clusters, and short ones for the others** | Below. Its further rows are shared by all segments |

**Wrong guess:** that 128 bits would do, since 64 principal axes hold 97% of the variance of a product. The neighbors are not there by chance: they share a subject with the query, in the omitted directions too.

## Design

A version 5 column whose directory is outside the root, from about 400,000 rows of 768 dimensions, gets a second code for each row (`vector/short_codes.rs`). It quantizes the residual along the principal axes, with 1 to 4 bits each.
It has the fewest bits that leave 30% of the variance as error, and at most half of a full code. That is 320 bits, or 44 bytes a row, for the synthetic rows and for mpnet. MiniLM's 384 dimensions would leave 38%, and get none.

The probe is chosen as before. Its clusters that are worth a tenth of the price keep their full codes, as do those with a reachable cosine bound and at least a quarter of the mass. Their estimates predict the last neighbor's distance.
The short codes of the others add the rows within it, in the same round of rows. A search uses full codes alone:

- if the axes omit 0.15 more of the query than of the rows, as for a rare topic;
- behind a mask that opposes the query;
- after a further round, if there are over 100 short candidates for each neighbor;
- unless short codes save 64 requests' worth of bytes, or 12 in a unit of a scattered query. The requests for rows are what saturates a node with a busy namespace of 1M rows, so there only the longest probes use them.

## Results

Cells are recall@10, mean MB, p99 MB and GETs.

| Queries | Full codes | With short codes |
|---|---|---|
| 3M rows in two units: prose | 0.976, 88, 193, 89 | 0.977, **61**, 133, **191** |
| Code | 0.989, 65, 143, 53 | 0.989, **43**, 100, **101** |
| Filtered prose | 0.989, 26, 151, 59 | 0.988, 21, 96, 83 |
| 1M rows at the threshold of a unit: prose | 0.982, 27, 69, 43 | 0.981, 19, 40, 102 |
| The mix | 16.3, 54, 39 | 12.5, 39, 69 |
| **1M rows in one unit,** with a new seed and 1,000 queries: prose | 0.982, 27.9, 59, 45 | 0.982, 27.4, **50**, 48 |
| Code | 0.987, 18.4, 44, 26 | 0.987, 18.2, 42, 27 |

One thread's plan over both segments of 3M rows took 10.3, 10.9 and 10.1 ms for prose, and then 7.6, 8.2 and 8.1, in alternating runs on a busy machine. Code took 6.2, 6.9 and 6.5, and then 5.1, 5.0 and 5.0.
Just over 1% of the prose queries on 3M rows took a fifth round, instead of at most 1%. The codes add 1.9% to the stored bytes, and their axes 150 KB to the directory. The build takes one more pass over the vectors, which was not timed alone.

Real embeddings of 768 dimensions reached only 72,500 rows: Linux with all-mpnet-base-v2, partly quantized, on 40 tokens. Short codes were forced there. Cells are recall@10 and MB, for up to 100 queries.

| | prose | code | question | identifier | word | rare | rare+prose | rare+code |
|---|---|---|---|---|---|---|---|---|
| Full codes | 0.955, 4.4 | 0.959, 2.5 | 0.980, 4.8 | 0.951, 4.7 | 0.971, 8.6 | 0.990, 13.1 | 0.975, 8.1 | 0.978, 6.1 |
| With short codes | 0.958, 3.2 | 0.963, 2.1 | 0.983, 3.4 | 0.957, 3.4 | 0.969, 7.5 | 0.990, 12.2 | 0.975, 6.8 | 0.975, 4.6 |

Behind eight filters, no kind lost over 0.006. With short codes forced at an error of up to 45%, none of the library's recall assertions failed; eight tests failed on other assertions, such as their rounds.

### Through a node

1M rows with a new seed, on a link of 200 MB/s. Release 0.4.0 and a development build with these changes ran side by side, each on its own load, at a load average above 100. Each line is one run.
Cells are the median and the slowest query in ms, MB and recall@10. No checked answer was wrong.

| Cold queries | 0.4.0 | Now |
|---|---|---|
| 100 vector queries | 461, 832, 25.4, 0.982 | 465, **1,022**, 26.2, 0.982 |
| 100 others, and 100 for rare topics | 467, 690, 25.6, 0.971 | 476, **1,081**, 27.4, 0.978 |
| 256 of the mix, in bursts of 8 | 470, 975, 9.5, 0.993 | 443, 927, 9.9, 0.994 |
| 12 [unrelated vectors](denoised-estimates.md) | 2,883, 4,067, 413, 0.950 | 1,846, 2,757, 222, 1.000 |

**Ordinary queries of one unit gain nothing here, and the slowest one is worse in two runs.** Those two were not traced. The recall fix's margin is a suspect: in process it raised the p99 of prose from 57 to 69 MB.

## What failed

- **Counting short estimates in the predicted distance** saved 5% of the rows' requests for prose.
- **Short estimates in the check of the errors.** Their bias gave 2% of the queries a further round, so their error counts twice.
- **Counting a cluster as read after its short codes.** Without each query's nearest 1% of the rows, recall fell from 0.993 to 0.927. A tenth of its mass now remains. Such a query may read both kinds of code, and up to 30% more bytes than before.
- **A smaller share of full codes,** 15% or 8% of the mass: 57 or 59 MB at 3M rows, in 248 or 312 GETs.
- **384 bits** read 5% more bytes than 320, for a fifth fewer rows.

## What stands in the way

**The bytes are still linear in the rows, and the targets are missed:** 3M rows read more than the 48 MB that 10M may. With requests of 8 KB, the probe is near the model's limit for these clusters.
A neighbor whose residual has a cosine of 0.39 with the query needs about 300 bits to stand out among 2M rows (calculated), so no code is much shorter. Each saved byte also costs requests: the neighbors of unlikely clusters are scattered, and so are their false candidates.
Checking those candidates against their cached full codes would save most of these requests on a warm node, but a cold query would then need a further round to return the same rows.
