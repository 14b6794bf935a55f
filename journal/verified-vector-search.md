# Verifying a vector search

## Problem

The search saved bytes by trusting [one fitted temperature and a predicted tenth distance](selection-by-value.md). Nothing noticed when they did not fit.
Of the first 4,320 classes of `vector_recall.rs` (layout, distribution, metric, kind of query, filter), 479 had a recall@10 below 0.9.

## Design

The first probe is still a prediction. The search then repeats rounds until three checks pass. No stored byte changes.

| Check | Otherwise |
|---|---|
| No unscored estimate is within 1.9 standard errors of the exact median distance, or 1.0 of the last | Score all within 2.4 |
| The unread clusters are expected to hold at most 4% of the neighbors, by the spread and the score error that this query has in the probed ones | Read until 1% is left |
| The estimates of the neighbors err by at most 1.8 times their standard errors | Widen all bounds by the measured factor |

A probe has at least 8 clusters, and the 12 that are nearest in units of their own radius. The loop replaces the selection of rows by worth, the second pass, its test for cutoffs and the search for ties.

## Attempts

| Attempt | Result |
|---|---|
| Without the third check | Dense groups with projected codes had 0.60, instead of 0.98 |
| Without the clusters by radius | Queries between a large and a rare topic had 0.91. With 4 of them, Zipf duplicates had 0.94 |
| One bound of 1.5 standard errors at the last distance | 17% of prose queries took a further round. **Wrong guess:** that the bound was too strict. The first scan had discarded a replica's better estimate, which the second scan found. Keeping it leaves about 1% |
| Scaling the expected misses by the model's shortfall in the probed clusters | No effect |
| A normal tail behind deleted nearest rows | Cauchy elements had 0.94, so the spread counts 1.25 times there |
| A temperature of 1.0, not 1.15 times the fitted one | 14% fewer bytes for prose, but twice the further rounds and a recall of 0.975 |

All classes of the test now have at least 0.95. Two runs on data that had not been tuned on preceded the last adjustments:

| Data | Classes of 40 queries | Below 0.95 | Lowest |
|---|--:|--:|--:|
| Other seeds, 1 to 3,072 dimensions, up to 200,000 rows | 6,480 | 4 | 0.925 |
| Ten other distributions, and two of the above | 3,320 | 17 | 0.888 |

Only that last class is below 0.9. Its queries are far from all rows, and so nearly equal: one missed row costs all of them 0.1.
[Outliers](bugs/recall-of-outliers.md) and [scattered neighbors](bugs/recall-of-scattered-rows.md) now have rules of their own, which change the costs below.

## Cost

`examples/vector_benchmark`, without the head, 300 queries of each kind. Cells are 0.2.0 → now. Real embeddings are from `all-MiniLM-L6-v2`.

| Corpus, queries | Recall@10 | GETs | MB | Further rounds |
|---|---|---|---|--:|
| Django, 49,775 chunks; prose | 0.967 → 0.986 | 15.1 → 22.8 | 1.47 → 2.32 | 1.3% |
| Code | 0.989 → 0.996 | 8.5 → 12.9 | 0.74 → 1.24 | 0% |
| One word | 0.959 → 0.984 | 31.0 → 75.5 | 3.81 → 10.3 | 18% |
| 1,000 of them and 39,000 CSV chunks; prose | 0.902 → 0.986 | 5.7 → 15.6 | 0.99 → 2.71 | 28% |
| One word | 0.842 → 0.996 | 18.0 → 59.0 | 4.89 → 15.4 | 72% |
| 1,000 of them with 50 noisy copies; prose | 0.914 → 0.995 | 3.3 → 12.2 | 0.11 → 0.73 | 28% |
| One word | 0.818 → 0.997 | 3.4 → 24.0 | 0.12 → 2.65 | 59% |
| Synthetic, 50,000 rows of 768 dimensions; prose | 0.980 → 0.992 | 11.1 → 19.4 | 1.22 → 1.87 | 3.3% |
| Code | 0.982 → 0.993 | 6.7 → 12.8 | 0.75 → 1.27 | 3.7% |
| Prose, half of the paths | 0.979 → 0.995 | 14.2 → 27.5 | 1.68 → 3.80 | 13% |
| Synthetic, 250,000 rows; prose | 0.971 → 0.993 | 29.9 → 53.9 | 3.80 → 6.39 | 12% |

On a node, the cold mix on Django takes 22.2 GETs and 1.99 MB, instead of 15.8 and 1.37. In single runs of the development profile on a busy machine, a warm query took 1.3 to 2.6 times as long.
Where the codes cannot order most rows, a search reads them all: the worst class on 125,000 rows of 768 dimensions took 16 rounds and 420 MB.

## Changed tests

| Test | Change |
|---|---|
| `cold_queries.rs` | The budget at 20,000 rows is 24 GETs (hybrid: 32) and 3 MB, not 16 (24) and 2. Its filtered query takes 20 and 2.2 |
| `ordered_copy.rs` | A tenth of the queries may take a third round |
| `rounds.rs` | Vector queries are no longer integers, whose many ties now take a round |

The `ANN` queries of `test_operators.py`, on 50,000 random vectors, take four rounds. Their bound of three stays as an expected failure.
