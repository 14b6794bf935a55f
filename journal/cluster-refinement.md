# Fewer bytes in a cold vector query

## Problem

The slowest 1% of first queries after a cache loss are those of namespaces from 120,000 rows. The mix should read 1.5 MB at 50,000 rows, 4 MB at 250,000 and 12 MB at 1M.

## Method

`cargo run --release -p coldtier-bench --example cold_reads -- 250000` builds one synthetic segment in process, and runs the benchmark's classes with a copy of the planner.
Its counts include the head. They are deterministic, but two builds with different parameters differ by about 0.003 of recall, or 8% of the codes.
`experiments/cold-reads/replicas-and-switches.patch`, for `a305253f`, has every variant below and the split by section.

## Where the bytes went

Mean MB of 150 to 300 queries for each class.

| Part of the mix | 50,000 rows | 120,000 | 250,000 | 1M |
|---|--:|--:|--:|--:|
| Head | 0.38 | 0.60 | 0.89 | 0.28 |
| Directory outside the head | | | | 1.14 |
| **Codes of clusters** | **0.62** | **1.34** | **2.97** | **12.75** |
| Ordered copies; residual lists | 0.06; 0.01 | 0.09; 0.01 | 0.25; 0.01 | 0.48; 0.01 |
| Filter data | 0.01 | 0.02 | 0.02 | 0.08 |
| Postings and lengths | 0.14 | 0.24 | 0.42 | 1.36 |
| Rows | 0.10 | 0.14 | 0.22 | 0.46 |
| Gaps that a GET covers | 0.32 | 0.27 | 0.38 | 0.51 |
| All | 1.64 | 2.71 | 5.16 | 17.09 |

| Class at 250,000 rows, prose / code | GETs | MB | Its p99 | Codes and copies | Postings and lengths |
|---|---|---|---|---|---|
| Vector | 24.5 / 14.8 | 8.04 / 4.58 | 18.8 / 12.9 | 6.37 / 3.32 | |
| Keyword | 19.4 / 38.4 | 1.59 / 2.97 | 1.9 / 4.0 | | 0.53 / 1.54 |
| Filtered | 24.7 / 19.2 | 3.58 / 3.03 | 14.9 / 9.2 | 2.06 / 1.66 | |
| Hybrid | 37.6 / 43.6 | 8.59 / 6.59 | 19.8 / 19.7 | 6.24 / 2.95 | 0.53 / 1.53 |

Near a recall of 0.97, each 0.01 costs 30% more codes.

## Changes, each by itself

| Change | Gain |
|---|---|
| From 40,000 rows, refinement compares a row with 256 clusters instead of 48, in four iterations instead of five | At 50,000 rows and five iterations, prose has 0.983 for 1.88 MB, instead of 0.978 for 1.97. With mpnet, 0.979 for 2.39 MB instead of 0.976 for 2.76, both without the head |
| Three passes across partitions with 1,024 clusters, instead of two with 256 | With the first change, prose at 250,000 rows has 0.976 for 6.51 MB, instead of 0.977 for 7.91 |
| The price that meets a query's bound rises in steps of 1.26 instead of 1.6 | With a slightly looser bound, 2% of the mean and a fifth of the p99. Not measured alone |
| A large column scores less likely rows, since its probe pays more for a neighbor | 0.005 of recall for 2.6 GETs and 0.08 MB at 250,000 rows, where codes would cost 0.8 MB. Half of that effort gained 0.004, but left a class of `recall_holds_at_production_size` at 0.9475 |
| The calibration has a query for each 800 rows, from 80 to 320 in a class | Not measured alone. With 80, prose at 120,000 rows had 0.961, and 0.978 at 250,000 |

The wider refinement adds 800 byte products for each row, and 2,600 more and one pass over the vectors from 87,000 rows.
Smaller columns keep the earlier one. At 30,000 rows it also gave a query of `ordered_copy.rs` a further round for its rows; the cause was not traced.

## All changes together

One build each. Cells are before → after.

| Rows | GETs of the mix | Mean MB | p99 MB | Recall of vector queries, prose / code | Target |
|---|---|---|---|---|---|
| 50,000 | 14.5 → 13.9 | 1.64 → **1.61** | 4.2 → 4.0 | 0.981 / 0.989 → 0.987 / 0.991 | 16 GETs, 1.5 MB |
| 120,000 | 20.6 → 20.8 | 2.71 → 2.65 | 7.5 → 6.7 | 0.961 / 0.982 → 0.976 / 0.990 | |
| 250,000 | 26.1 → **27.1** | 5.16 → **4.61** | 17.6 → 12.9 | 0.978 / 0.986 → 0.976 / 0.987 | 24, 4 |
| 1M | 38.2 → **38.5** | 17.09 → **16.06** | 46 → 53 | 0.978 / 0.979 → 0.982 / 0.981 | 36, 12 |

| Real corpus, without the head | Prose: recall, MB | Code | Lowest of 8 kinds; of 33 filters, after |
|---|---|---|---|
| Python, mpnet | 0.976, 2.76 → 0.979, 2.31 | 0.977, 0.95 → 0.975, 0.87 | 0.963; 0.953 |
| Python, MiniLM | 0.972, 2.41 → 0.974, 2.42 | 0.983, 0.93 → 0.985, 0.91 | 0.974; 0.960 |
| Crates, e5 | 0.995, 8.30 → 0.984, 6.52 | 0.995, 2.15 → 0.995, 1.67 | 0.984; 0.974 |

## Through a node

Single runs of `b37eb59b` at a load average of 115 to 135, with 120 to 200 queries and other data than above. The earlier build is `88309ec1`. Only 1M rows had a link of 200 MB/s.

```sh
coldtier bench run cold --nodes 1 --rows ROWS --cold-only --classes vector,keyword,filtered,hybrid --node-arg=--threads=4
```

| Rows | Most rounds | p99 ms | GETs of the mix | MB | Before: p99 ms; GETs; MB |
|---|--:|--:|--:|--:|---|
| 100 | 1 | 89 | 1.0 | 0.22 | |
| 1,000 | 2 | 181 | 3.0 | 2.08 | |
| 50,000 | 3 | **277** | 14.4 | **1.64** | |
| 250,000 | 3 | 295 | **25.4** | **4.09** | 326; 25.2; 4.87 |
| 1M | **5** | **657** | **41.8** | **19.8** | 587; 39.9; 17.0 |

**At 1M rows this build reads more than the earlier one,** for a recall of 0.993 instead of 0.960 for prose. Its stored calibration was not inspected.
In process, the miss ratios of residual queries at that size were up to 0.18, above the 0.14 of the other classes, so their bound is the likely cause.

Both builds also ran side by side at 50,000 rows. Ingest had 6,076 and 6,109 rows/s per core, against 6,238 and 6,191. Its cost in larger namespaces was not measured.
Warm vector queries had 1,669, 1,974 and 1,526 a second and core, against 1,650, 1,937 and 1,425.

## What stands in the way

**The byte targets are missed.** At 1M rows, prose reads a fifth of the codes for a recall of 0.98, because the calibration prices the column for its hardest class of samples.
That margin is needed elsewhere: the drifting vectors of `recall_holds_at_production_size` are within 0.01 of their threshold at the same prices.
A code has about 120 bytes, of which 24 are its two `f32` factors, padding and its share of a centroid. Half-precision factors, packed blocks and four-bit centroids would save a calculated 14%, and need new kernels.

A warm vector plan at 50,000 rows takes 371 microseconds on a busy machine, for 8,000 codes. The scan and the centroids' distances are under a third of its profile, and no other function has over 4%.
So fewer codes alone cannot bring a query to 200 microseconds, and no change was made for it.

## What gained too little

Cells are MB of prose at 250,000 rows, interpolated to a recall of 0.973, against 5.90 in 22.2 GETs.

| Option | Result |
|---|---|
| [Replicas](replicated-codes.md) of half of the rows | 5.56 in 22.9 GETs, and 13% for code. They lengthen every whole scan and filtered probe by half, and cost a further pass. **Wrong guess:** that they would save a third again; the residual lists and the refinement find many of the same rows |
| Hartigan's rule, which removes a row's pull on its own centroid | 0% to 3% at 50,000 rows |
| 12 iterations; other weights of the variance; larger size limits; clusters of two thirds the size | Within the noise |
| Other weights of the radius, the penalty and the centroid's error in the model; a temperature of 0.8 or 1.25 times | 5.62 in 24.1 GETs to 6.87 |
| A lower threshold for the residual lists | 5.63, for 0.2 GETs, and 0.8 for code |
| Half or twice the price of a request | 5.38 in 26.7 GETs; 6.63 in 19.6 |
| A least value of 7.5 MB instead of 12 | At 50,000 rows, prose has 0.973 for 1.48 MB instead of 0.983 for 1.87, and real corpora 0.961 to 0.973. But that least value is what gives drifting data 0.95 |
| No bound on each query's misses | The same mean, and a p99 of 11 instead of 15. The bound is what protects unusual queries |

In a NumPy model without any request cost, exact centroids instead of their codes save at most 10% of the scanned rows.
