# Cosine bounds

## Problem

The [calibration](recall-calibration.md) fits one temperature and one miss ratio to a column, from a few classes of sample queries. An independent test found four classes that it does not
represent, with a recall@10 of 0.39 to 0.83, and 0.89 on real embeddings of code beside logs. Each earlier fix had added a class of samples for the case at hand.

All have one cause. The missed rows share a feature with the query that is not the one by which they were clustered, so their residuals have a cosine of 0.4 to 0.8 with it. The model gives such a
cosine almost no probability. A query cannot show this: a rare topic with an unrelated main topic has the same distances to the centroids as prose on the standard corpus. The column can.

## Design

The build compares each row's residual with a sample of `5 * sqrt(rows)` residuals of other clusters (`vector/build/cosine_bounds.rs`). A cluster's *shared cosine* is the one at which its mean row, or that of
its 17 adjacent clusters, has one match in the whole column. It needs no sample queries, and a minority is judged by its own rows.

| Column | Shared cosine: median; 99th percentile | The model predicts |
|---|---|--:|
| Standard corpus, 50,000; 200,000 rows | 0.41; 0.44, and 0.46; 0.52 | 0.49; 0.55 |
| MiniLM: Python; Rust | 0.47; 0.63, and 0.50; 0.57 | 0.57; 0.60 |
| Those beside 60,000 log lines | 0.51; 0.86 | 0.55 |
| Second topics; rare topics | 0.86; 0.87, and 0.72; 0.72 | 0.30; 0.29 |
| A minority of factors; of 10 dimensions | 0.31; 0.80, and 0.31; 0.89 | 0.49; 0.52 |

Where it exceeds the prediction, the cluster gets a *cosine bound*: the shared cosine to the power of 3/4. A search reads every cluster in which a row at that cosine would be within its distance,
whatever the price. Other clusters have a bound of 0, and are selected as before. The thresholds of the prediction are tuned on the columns below, not calibrated.
Rows with a rare topic can also be too few in every window. So all clusters get a bound if 0.5% of the sample each match in three distant windows, at 1.25 times the prediction.
The standard corpus reaches 1.04 times it, and the real embeddings 1.13. The least temperature rose from 0.039 to 0.046, which covers features just below the threshold.

A bound takes four bits: the sign bits of the cluster's radii, which release 0.4.0 wrote as 0 and ignores. So the root does not grow, and a cluster that writes format version 4 has the bounds too.
Zero bits mean a bound of 1. A segment of 0.4.0 thus has the recall at once, from most of its codes, until a request or the sweep has queued it and it is rewritten.

## Results

In process, one build each, 200 to 500 queries of a class. Cells are recall@10, MB and GETs without the head. The real embeddings are short chunks with quantized MiniLM.
The table lacks the margin for [isotropic queries](#isotropic-queries).

| Column | Queries | 0.4.0 | With bounds |
|---|---|---|---|
| Standard, 50,000 rows | prose | 0.983, 1.65, 9.2 | 0.983, 1.65, 9.2 |
| | code | 0.988, 0.82, 5.9 | 0.988, 0.82, 5.9 |
| Standard, 200,000 rows | prose | 0.981, 5.12, 22.5 | 0.981, 5.12, 22.5 |
| Python, 60,000 rows | prose | 0.984, 2.11, 13.1 | 0.984, **2.32**, 14.1 |
| Rust, 100,000 rows | prose | 0.982, 4.38, 31.5 | 0.982, 4.38, 31.5 |
| Both and 60,000 log lines | service and region | **0.917**, 0.84, 15.2 | 0.995, **4.65**, 16.0 |
| | prose | 0.980, 3.56, 22.3 | 0.979, **7.27**, 29.6 |
| Minority of factors, among topics | weak factors | **0.846**, 4.28, 20.7 | 0.984, 4.85, 25.6 |
| The same, without topics | weak factors | **0.743**, 4.10, 14.7 | 0.991, 2.33, 18.0 |
| Second topics | a second topic | **0.560**, 0.48, 6.5 | 0.995, **5.82**, 57.8 |
| | rows | 0.978, 2.36, 17.9 | 0.987, **4.51**, 18.8 |
| Rare topics | rare and main topic | **0.743**, 0.90, 8.6 | 0.972, **4.39**, 12.6 |
| | rows | 0.991, 0.06, 2.3 | 0.991, 0.10, 3.4 |
| Rare topics in 2% of the rows | rare and main topic | **0.622**, 0.71, 6.5 | 0.973, **4.41**, 12.5 |
| Minority of 10 dimensions | its rows | **0.831**, 0.27, 6.0 | 0.996, 1.02, 9.4 |

The root and the number of rounds are the same, but for a further round in up to 4.5% of the queries beside logs, instead of 2%. A process that builds 50,000 standard vectors and runs 1,000 queries
took 6.9 to 7.4 s of CPU instead of 6.1 to 6.4, in three alternating runs on a busy machine.

Until its rewrite, a standard segment of 0.4.0 is read whole: 6.5 MB instead of 0.8 to 1.7 at 50,000 rows, and 25 MB instead of 3 to 5 at 200,000, with the same rounds and about the same GETs.
The reader of 0.4.0 selects the same clusters and lists in a Python segment with and without bounds.

## Options

The first three were computed in NumPy from the product's clusters and first probes.

| Option | Result |
|---|---|
| A bound for every cluster, without a threshold | The standard corpus reads 50% and 74% of its codes, instead of 12% and 26% |
| A shared cosine from each single cluster, with two to four matches | Chance gives a few clusters of the standard corpus a bound, and each costs most queries a request: 0.7 more GETs at 50,000 rows, and 2.5 at 200,000 |
| The shared cosine itself as the bound | 0.92 to 0.94 for rare topics among noisy rows |
| Its square root, which a query of only the shared feature reaches | The same recall as the power of 3/4, and up to eleven times the bytes for queries like the rows |
| A threshold from the temperature alone | 0.64 for rare topics with a shared cosine of 0.36 in 768 isotropic dimensions, whose temperature is only the least candidate |
| Only the windows | 0.66 to 0.83 if 2% to 10% of the rows have a rare topic, and the others a direction of their own |
| One anisotropy for the whole column, instead of each window's | 0.88 for a noisy minority of factors, against 0.975 |
| A sketch of 16 regions' covariance, and two further classes of samples | Only modeled, by the independent test: 0.899 for rare topics, up to 37 KB of root, and nothing for existing segments |

**Wrong guess:** that a rule on the query alone could protect the segments of 0.4.0 cheaply. The error factor of the codes varies by 13% between equal queries. The gap between the predicted and the found distance,
0.3 to 0.4 for the minorities, reaches 0.33 for 5% of the standard code queries, and is absent for rare topics. The scores of the residual lists show only one of the four classes.

## Isotropic queries

The independent test of queries found rare topics that no bound reveals: their shared cosine of 0.28 is below what the rows' anisotropic noise reaches by chance. Recall@10 was 0.84, and 0.75 in 768 dimensions.
Such a query is unlike the rows, which the codes' error factor shows. Its expected misses already had a margin of 4 behind a mask. That is now up to 16 for every query, and the recall 0.95 to 0.97.

- Standard prose now reads 1.68 MB instead of 1.65 at 50,000 rows, and 5.19 instead of 5.12 at 200,000. Prose on the real embeddings reads 2.37 (Python), 4.92 (Rust) and 8.13 MB (beside logs).
- A step at an error factor of 0.95 gave only 0.89 to 0.94, so the margin rises from 0.75 on.
- The first version of the bounds had lowered near copies behind a filter from 0.94 to 0.906. **Wrong guess:** that they had moved to an ordered copy, whose errors they share. A rule for that changed nothing. The margin restored them.
- Matching whitened residuals should reveal these topics at build time too. It was not tried.
