# Replicas, shorter codes and better clusters

## Problem

After [selection by worth](selection-by-value.md), which describes the method, codes were four fifths of an unfiltered query. At 50,000 rows the budget left no margin of recall, and at 250,000 a prose query read 8 MB.

## Replicas

Some rows get a second code, in a cluster that minimizes the loss of SOAR. Those with the lowest loss relative to their first residual are chosen, rounded to whole blocks.

| Replicated share; candidate clusters | Django: recall | MB | Synthetic: recall | MB |
|---|---|---|---|---|
| None | 0.960 / 0.979 | 1.49 / 0.94 | 0.971 / 0.969 | 1.54 / 0.92 |
| 50%; the 48 nearest to the row's own | 0.958 / 0.978 | 1.27 / 0.82 | 0.966 / 0.966 | 1.27 / 0.74 |
| 50%; 256 | 0.963 / 0.986 | 1.13 / 0.74 | 0.977 / 0.985 | 1.16 / 0.68 |
| 30%; all | 0.962 / 0.987 | 1.19 / 0.77 | 0.979 / 0.988 | 1.18 / 0.69 |
| 50%; all | 0.963 / 0.985 | 1.10 / 0.72 | 0.980 / 0.991 | 1.15 / 0.67 |
| 100%; all | 0.965 / 0.983 | 1.06 / 0.68 | 0.977 / 0.990 | 1.17 / 0.68 |

The product replicates **40%**, for about 2% of the stored bytes, among half of the clusters and at most 512. At 250,000 synthetic rows, replicas alone took 8.2 / 6.0 MB to 5.5 / 3.9.

**Wrong guess:** that a row's second cluster is among the 48 that refinement uses. The rows that gain most are those far from their own cluster's neighbors.
Weights of 0.3 and 3 for the parallel part, a penalty for diffuse clusters, and choosing rows by their norm or by the square of the residual gained nothing.

A cluster is read only for its own matches, so behind a selective filter the replicas help little. The header has a temperature with and without them, and a query interpolates by its selectivity.
Their cost is that all clusters together are 40% longer. A filter that reads all of them pays that, and its test allows 1.5 times the plain codes instead of 1.2.

## Shorter codes from 120,000 rows

On 250,000 synthetic rows, without the matrix, which is in the head:

| Code | Recall | GETs | MB | With a 10% directory, MB |
|---|---|---|---|---|
| 768 bits | 0.966 / 0.983 | 27.7 / 19.6 | 6.97 / 4.86 | 4.56 / 4.05 |
| **512 bits over the principal components** | 0.965 / 0.981 | 26.4 / 18.1 | 5.58 / 3.78 | 3.74 / 3.24 |
| 384 bits | 0.962 / 0.981 | 29.8 / 18.4 | 5.96 / 3.44 | 5.10 / 3.50 |
| The first 512 rotated coordinates, shaped against the whole error, with no matrix | 0.965 / 0.982 | 35.5 / 20.7 | 8.90 / 4.43 | 11.89 / 6.07 |

The last, in `experiments/vector-codes/truncated-codes.patch`, was nearly as good as the second in a NumPy model. In the product its errors multiplied the rerank rows.

The matrix had 395 KB, which kept it out of the head. At four bits an element it has 199 KB, and neither recall nor GETs changed measurably. On 100,000 real rows (Django and the second corpus)
it saves 0.21 / 0.10 MB and adds 0.15 MB to the head, so it starts at 120,000. On the large corpus, 256 bits for 384 dimensions raised the rerank rows' bytes by half or more, so columns below 768 dimensions keep their full codes.

## Refinement across partitions

Above 87,000 rows, clusters were refined only inside partitions that fit in memory. One partition with 512 candidates gave 0.972 for 5.70 MB, instead of 0.961 for 6.41, but needs three times the memory.
Passes that load one cluster at a time recover most of that:

| Passes | Recall | GETs | MB |
|---|---|---|---|
| 0 | 0.962 / 0.979 | 25.9 / 17.9 | 5.19 / 3.61 |
| **2** | 0.967 / 0.982 | 24.7 / 16.2 | 5.05 / 3.35 |
| 4 | 0.967 / 0.981 | 24.0 / 15.5 | 4.64 / 3.04 |

Each pass reads every vector twice, and ingest into one namespace has little margin. On the large corpus two passes saved 1 to 1.5 GETs and no bytes. Five passes with 96 candidates instead of 256 gained nothing over two.
Nor did clusters of 64 rows instead of 104, of 40 instead of 64, or variance weights of 0.3 and 0.7 in the ranking. Wider refinement inside a partition saved 17% on synthetic data without replicas, 4% with them, and nothing on Django.

## What would lower the bytes further

Half-precision correction factors and four-bit centroids would save a calculated 8%, and trimming the padding after the last pass about 4%. Neither was built.
