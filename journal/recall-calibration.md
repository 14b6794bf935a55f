# Calibrating the probe when a segment is built

## Problem

The [routed search](vector-routing.md) chose clusters by one model, with a correction for each distribution that had broken it: the cosines' deviation, its radial part,
a tail ratio to the fifth power, a formula of the neighbors' rarity, and a rule for a tenth of deleted rows. Mixtures of few features still had a recall of 0.845 for one seed of eight,
once each query's nearest rows were deleted. The statistics were proxies for what matters: which neighbors a probe misses.

## Design

The build measures that (`vector/build/calibration.rs`). It makes 80 queries of each class: a row, the mean of two rows, a random vector with the rows' covariance, an isotropic one and, under the Euclidean distance, a short row.
[Larger columns](cluster-refinement.md) have since got more of them, and all columns [residual queries](bugs/recall-is-low-for-query-without-dominant-factor.md).
One pass of byte products finds their ten neighbors among all rows, every 12th and every 144th. The sparser samples stand for filters and a greater `top_k`. The root stores ten numbers:

| Number | Measurement | Use |
|---|---|---|
| Temperature | The most likely one for the neighbors' clusters, times 1.19 | The model |
| Value, for each sample | The price at which the search's own selection, with the residual lists, misses 3% in the worst class but the isotropic one | The price of a probe |
| Miss ratio, for each sample | The unread share of the mass at which 7% are missed | A bound for each query at any cost, and the second probe |
| Isotropic miss ratio, for each sample | The same for the isotropic class | The same, at half its weight unless the codes' error shows an isotropic query |

A search interpolates by the rank of its last neighbor among all rows. The factors belong to a segment, so the masses of several still add up.

The samples' masks are independent of the query. Two tests notice one that is not: near rows match less often than others by the clusters' counts,
or a second scan of the nearest clusters finds fewer near matches than their counts predict. In 12 dimensions neither notices a filter that starts at rank 400 (recall 0.925), so masks also get a margin
from a temperature of 0.07 on. Isotropic queries among near copies had 0.86 behind a filter that keeps whole groups, so they get a margin too, which gives 0.955 to 0.967. These four rules are tuned, not calibrated.
Sparse columns remain unrouted.

## Options

A NumPy model of clusters alone gave the unread share at which 7% of the neighbors are missed, at a temperature of 0.046. It varies a hundredfold between corpora, and far less between one corpus's classes.

| Corpus | Rows as queries | Means of two | Real queries | Most likely temperature |
|---|--:|--:|---|--:|
| Python, MiniLM | 0.107 | 0.139 | prose 0.172, code 0.113, word 0.193 | 0.046 |
| Gaussian | 0.344 | 0.346 | 0.376; isotropic 0.235 | 0.033 |
| Mixtures of few features | 0.003 | 0.007 | 0.003 | 0.065 |
| Uniform in 12 dimensions | 0.001 | 0.001 | 0.001 | 0.092 |

The variants below ran in `vector_benchmark`. Cells are recall@10 and MB without the head, for 400 synthetic prose queries; one build each.

| Variant | 50,000 rows | 278,000 rows | Its p99 MB |
|---|---|---|--:|
| Before | 0.986, 2.04 | 0.978, 7.78 | 16.5 |
| The share at 2.5% for every query; a sample ignores its rows' clusters and lists | 0.991, 3.60 | 0.986, 14.43 | 34.6 |
| The share at 4%; a sample ignores only its rows | 0.976, 1.35 | 0.975, 8.32 | 25.0 |
| The share at 7% as a bound, and a fixed price | 0.985, 1.92 | 0.976, 7.61 | 19.2 |
| **The same bound, a calibrated price and the wider temperature** | 0.982, 1.69 | 0.976, 7.43 | 15.6 |

## Results

One build each, and 40 to 400 queries of each kind, so differences of 0.01 are noise. Cells are recall@10, the percentage with a further round, and MB without the head, for prose.
They include the shift of the next section, and a build that was changed meanwhile. The Go corpus was measured only at the end.

| Corpus | Before | After | Lowest recall of any kind, before; after |
|---|---|---|---|
| Synthetic, 50,000 rows | 0.986, 0.2, 2.04 | 0.982, 0.0, 1.72 | 0.986; 0.982 |
| Synthetic, 278,000 rows | 0.978, 2.0, 7.78 | 0.976, 0.0, 7.64 | 0.978; 0.976 |
| Python, MiniLM | 0.976, 1.5, 2.53 | 0.972, 0.5, 2.41 | 0.976; 0.972 |
| Python, mpnet | 0.961, 1.5, **1.75** | 0.976, 0.0, **2.76** | 0.946; 0.968 |
| Go, multi-qa | 0.979, 1.0, 2.34 | 0.985, 0.0, 2.71 | 0.978; 0.985 |
| Crates, e5 | | 0.995, 6.5, 8.30 | 0.990 after |
| Linux, MiniLM, 250,000 rows | | 0.969, 1.5, 10.98 | 0.964 after |

The mixtures have 0.965 to 0.985 for eight seeds after the deletion. Differences of similar rows, a class that an independent test found, rose from 0.87 to between 0.93 and 0.965.

The calibration buys recall with bytes on two real corpora. It is also noisy: another sample gave mpnet 0.971 for 2.36 MB, since the greatest of three quantiles of 800 correlated neighbors decides.
More queries would narrow that. Before the isotropic class, 240 queries took 0.15 to 0.28 s for 50,000 rows and 0.68 s for 278,000, in the least disturbed runs on four threads of a loaded machine. Their CPU time was not measured.

## Further rounds

Of 4,000 queries on 278,000 rows, 1.2% to 7.8% of each class took a further round, and only one of them for a second probe. The others failed the verification of the unscored candidates.
It took a row to be equally likely on either side of its estimate, but rows grow exponentially in number with the distance. The expected shift follows from the number of candidates.
Cells are recall@10, the percentage with a further round, and GETs, for 300 prose queries on 278,000 rows.

| Variant | Unfiltered | One language |
|---|---|---|
| No shift | 0.975, 2.0, 25.3 | 0.974, 6.7, 33.7 |
| No shift, more candidates in the first round | 0.977, 1.0, 28.4 | 0.976, 1.0, 37.8 |
| Half the shift | 0.975, 1.0, 25.0 | 0.971, 1.7, 32.0 |
| **The shift** | 0.974, 0.0, 24.8 | 0.970, 0.3, 31.4 |
| The shift, and slightly more candidates | 0.975, 0.0, 26.0 | 0.973, 0.0, 32.3 |
| The shift, without the margins for dense candidates | 0.974, 0.0, 23.8 | 0.970, 0.3, 28.7 |

Under the Euclidean distance the shift left test classes at 0.93 to 0.9475, most of them with unequal norms, so only the cosine distance has it. The coordinator of a scattered search does not use it.
The last variant raised the further rounds of e5 prose from 6% to 9%.

## What stands in the way of fewer bytes

A prose query on 278,000 synthetic rows reads 7.4 MB, of which 6.9 are codes: a quarter of the column. Bytes and recall trade at 5.4 MB for 0.962, 7.4 for 0.976 and 10.9 for 0.984.
The factor that gives 0.962 there leaves real prose 0.951 to 0.958, so prices have no slack. These would cut the bytes instead; none is built:

- **Half-length codes for marginal clusters.** Shaping a prefix of each code to represent the whole residual needs no matrix at query time. It costs build time and row requests.
- **Replicas**, which saved [a third](replicated-codes.md) before, and cost build time.
- **A smaller root.** Of its 927 KB, a calculated 370 are the directory and 285 the residual centroids. Clusters of twice the size were [nearly free](cold-tail.md) at 1M rows.

## What failed

- **Holding out a sample's cluster and list**, as a substitute for removing its nearest rows. Only hard neighbors remain, so a target of 7% gave the synthetic corpus a recall of 0.983 and uniform data 0.91.
- **One share for every query.** Diffuse queries then pay the most for the least, and set the tail. One price is optimal for the mean.
- **A fixed price** left 12-dimensional data at its bound, 0.94, where the tests require 0.95.
- **Counting excluded rows inside the scan** would have slowed the hottest loop.
- **A higher price, or a larger predicted distance, for opposing masks** did not help in 12 dimensions: the model sees an opposition of only 1.25 there.
- **Only classes made of rows** failed on groups of 20 near copies: the residual lists find their neighbors, but not those of an isotropic query behind a filter (0.846). An independent test found that.
- **The isotropic miss ratio for every query** took prose on 278,000 rows from 7.6 to 9.7 MB, and its p99 from 16 to 24.
- **Routing sparse vectors** left one class of isotropic queries 0.9425 at every depth that was tried.
