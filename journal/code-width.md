# Code width and noise shaping

## Problem

A filtered query at 50,000 rows reads all codes (6.4 MB), and then 14 to 25 scattered row blocks to rerank. With the
head that was 15 to 20 GETs against a budget of 16. Wider codes would save rows but break the byte budget of 10 MB.

## Options

`experiments/code-width/model.py` on 49,875 Django chunks, with residuals from clusters of 64. Cells are recall@10 for
prose / code queries, by the number of rows reranked. The wider codes exist only in this model.

| Code | Bytes | 10 rows | 12 rows | 15 rows | 20 rows | Other cost |
|---|--:|---|---|---|---|---|
| 1 bit | 96 | 0.806 / 0.879 | 0.872 / 0.936 | 0.922 / 0.973 | 0.962 / 0.994 | |
| 2 bits | 192 | 0.897 / 0.931 | 0.955 / 0.979 | 0.986 / 0.995 | 0.996 / 0.999 | 11 MB for all codes; twice the warm scan |
| 256 principal components, 3 bits | 96 | 0.882 / 0.920 | 0.936 / 0.970 | 0.972 / 0.990 | 0.990 / 0.997 | A 200 KB matrix in the head; new kernels; loses the other components |
| 384 principal components, 2 bits | 96 | 0.853 / 0.915 | 0.930 / 0.966 | 0.973 / 0.988 | 0.988 / 1.000 | The same, with 300 KB |
| **1 bit, noise-shaped** | 96 | 0.868 / 0.922 | 0.929 / 0.975 | 0.969 / 0.992 | 0.986 / 0.999 | 25 KB in the head; build time |

The same model prices a cold prose query that reads all codes and reranks enough rows for a recall of 0.98. No code changes
the number of PUTs. A stored row has 2,050 bytes, and every commit rewrites the head.

| Code | Rows reranked | GETs after the head | MB | Bytes written |
|---|--:|--:|--:|---|
| 1 bit | 24 | 12.5 | 6.4 | |
| 2 bits | 15 | 13.1 | 10.7 | 4.7% more in every segment |
| 256 principal components, 3 bits | 17 | 10.5 | 6.0 | 200 KB more in every commit |
| 384 principal components, 2 bits | 17 | 10.7 | 6.0 | 300 KB more in every commit |
| **1 bit, noise-shaped** | 17 | 10.7 | 6.0 | 25 KB more in every commit |

Noise shaping gets nearly all the gain of principal components, and changes only the encoder. 128 of the 768
directions hold 84% of the variance, and queries have about the same spectrum. Coordinate descent on `error' W error`
inverts about 110 signs a row, which moves the quantization error into the directions that queries lack.

**Wrong guess:** that the covariance itself is the best `W`, since it is the true objective. With 1 bit the descent
stops early on so ill-conditioned a matrix:

| `W` | Standard error of a distance, prose / code |
|---|---|
| No shaping | 0.034 / 0.023 |
| Covariance | 0.027 / 0.018 |
| Covariance capped at its 128th eigenvalue | 0.023 / 0.015 |
| Square root of the covariance | 0.022 / 0.014 |

The product uses `C / (C + 2)`, which saturates like the last two and needs one matrix inversion instead of an
eigendecomposition. Constants from 1 to 8 gave the same results.

## Gain of each change

`vector_benchmark` on Django, unfiltered, before ranges are merged. Each line adds to the previous one.

| Change | Recall@10 | Codes scanned, MB | Row blocks | All codes, MB |
|---|---|--:|--:|--:|
| Before | 0.975 / 0.993 | 1.08 | 18.2 | 6.4 |
| Shaped row codes | 0.975 / 0.990 | 1.08 | 12.3 | 6.4 |
| Bounds of 1.1 standard errors instead of 1.3 | 0.974 / 0.993 | 1.08 | 11.6 | 6.4 |
| Shaped centroid codes | 0.967 / 0.991 | 0.89 | 11.6 | 6.4 |
| Trimmed clusters | 0.973 / 0.991 | 0.88 | 11.4 | 5.8 |

Narrower bounds alone, without shaping, reach 12.6 row blocks only at recall 0.961 / 0.983. The final bounds are 1.2.

## Cluster size

[vector-index.md](vector-index.md) compares 48, 64 and 96 rows by the bytes scanned. A filtered cold query reads all
codes instead, and there small clusters cost their centroid (12 bytes a row at 64 rows) and the padding of their last
block of 16 codes (12 bytes). Clusters of 96 would save 8 of these 24 and scan more when warm. *Trimming* saves 11: a
cluster gives the rows of its partial block to neighbors that are at most 15% farther from them. Allowing any distance
saved only 0.08 MB more.

## What failed

- **One error factor for a segment.** Shaping makes the error depend on the query: about 0.6 times the unshaped one for
  prose, and 1.2 times for a random direction. The header therefore has the error vectors of 32 rows, and each query
  measures its own factor. Measuring it on the centered query gave recall 0.948 on well-separated topics, because the
  error is proportional to the query's offset from the *centroid*. It now uses the nearest centroid.
- **Random queries on structured rows** had recall 0.87 with or without shaping: the probe depth is calibrated on
  queries that resemble rows. The same factor reveals such a query, and deepens its probe about five times: 0.96. Columns
  without shaping (under 8,192 rows or over 1,536 dimensions) have no such signal.
- **A filter that leaves the 300 farthest rows** fell from 0.958 to 0.946. A lower trigger for the second pass changed
  nothing, because the threshold was not refuted. Bounds now widen to 1.6 from 10 candidates per neighbor.
- **Fewer reads on uniformly random vectors.** With those bounds and the second pass, a query on 50,000 such vectors reads
  93 MB in 5 rounds, for recall 0.98. Dropping both gave 70 MB in 4 rounds, but recall 0.89, so both stay.

## Shorter codes for large segments

From 1M rows the codes are most of a cold query's bytes. The directory is outside the head there, so a matrix of 395 KB costs
commits nothing. A NumPy model on 1M synthetic rows gave this recall for prose / code with 20 rows reranked:

| Code | 768 bits | 512 bits | 384 bits | 256 bits |
|---|---|---|---|---|
| Noise-shaped, one bit for each leading component | 0.947 / 0.991 | 0.906 / 0.978 | 0.863 / 0.966 | 0.754 / 0.928 |
| 1 to 4 bits a component, by its variance | 0.961 / 0.994 | 0.895 / 0.976 | 0.849 / 0.962 | 0.712 / 0.903 |
| Noise-shaped, with 384 components spread over all bits | | 0.913 / 0.985 | | |

**Wrong guess:** that 320 well-allocated bits would equal the 768 shaped ones, as rate-distortion arithmetic for independent vectors suggested.
Annealing the signs for 30 iterations lowered the error by at most 7%. Spending 128 bits on a sketch of the omitted components
was worse than spending them on the others.

The product has 512 bits over 448 components, each with a gain of the eighth root of its variance. In process at 1M rows,
without a filter, with GETs of up to 2.4 to 2.7 MB:

| Code | Recall@10 | GETs | Of those, for codes; for rows | MB |
|---|---|---|---|---|
| 768 bits, bounds of 1.0 standard errors | 0.973 / 0.973 | 42 / 29 | 17; 21 / 11 | 38 / 30 |
| **512 bits**, bounds of 1.2 | 0.972 / 0.975 | 45 / 28 | 13; 27 / 13 | 31 / 24 |

The build took 22 to 24 s instead of 25 to 27 s, on six busy cores. Lengthening every code by the share of its norm that the components
omit cost 1.5 GETs at equal recall, and sent up to 5% of the queries into a second pass. It now applies only to atypical rows.
Five orthogonal iterations found components with 94.2% of the variance, and twelve 95.8%.
