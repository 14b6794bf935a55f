# Vector search without a whole scan

## Problem

Release 0.3 read every code, because no rule on centroid distances finds a row that shares only a rare topic with the query
(`bugs/recall-is-low-for-query-with-rare-and-common-topic.md`). A cold query of 50,000 rows read 6.4 MB for a recall of 0.996, where 0.95 is the target.

## Design

| Part | Module |
|---|---|
| Clusters of 48 rows at 50,000, growing with the power 3/8, each with four radii | `vector/routing.rs` |
| Residual lists: spherical k-means on whitened residuals, seeded by the longest | `vector/build/residual_lists.rs` |
| The *mass* of a cluster: its matches that are expected within a distance | `vector_search/cluster_model.rs` |
| One distance and one price for all segments, and a second probe for a diffuse query | `vector_search/selection.rs` |
| Candidates are dropped where their probability is not worth a request | `vector_search/row_selection.rs` |

The clusters keep their stored `i8` centroids and shaped codes. Codes relative to a decoded one-bit centroid would save an estimated fifth of the bytes,
but raise the error of every estimate, and so the row requests, which are the tighter budget. That was calculated, not built.
The whitening needs no eigenvectors: the lists use the metric of the inverse covariance, and only centroids and lengths are multiplied by it.

The calibrated depths, the neighbor model and the miss estimate are deleted. Segments of earlier versions are scanned whole.

## Each part by itself

`vector_benchmark --queries study_queries`, Django with all-mpnet-base-v2, 49,875 rows. Requests and bytes omit the head.
These rows use the first constants (temperature 0.042, value 8 MB, unread share 0.2), and change one thing each.

| Variant | prose: recall, GETs, MB | code | rare | rare+prose | word | Prose with a further round |
|---|---|---|--:|--:|--:|--:|
| Whole scan of 0.3 (other queries) | 0.996, 17.6, 6.40 | 0.999, 11.5, 6.20 | | | | 1% |
| Clusters alone | 0.900, 11.1, 0.97 | 0.920, 6.2, 0.40 | 0.832 | 0.732 | 0.917 | 1% |
| With residual lists | 0.942, 15.5, 1.08 | 0.963, 9.8, 0.49 | 0.990 | 0.970 | 0.949 | 1% |
| With a second probe above a mass of 8 | 0.946, 16.2, 1.22 | 0.963, 9.8, 0.49 | 0.990 | 0.977 | 0.978 | 3% |
| The same, without dropping candidates | 0.952, 18.4, 1.30 | 0.966, 10.6, 0.54 | 0.997 | 0.986 | 0.981 | 2.5% |

The residual lists gain four points even for ordinary queries. A threshold of four standard deviations on their score, instead of 3.2,
cut their requests from 3.9 to 1.6.

## What the data showed

- The probability that a row is a neighbor falls exponentially with the cosine that it needs, by a factor of e for each 0.04 to 0.047, on three models and for all
  kinds of query except rare topics. The factor in front varies 20-fold. So the *share* of the mass that is unread predicts recall, and the mass itself does not:
  the median unread mass of prose is 1.3 on Django, and 5.2 with e5, whose recall is higher.
- A coordinate search over the weights of the radii, of the centroid's error and of the cluster's size improved nothing. Only the temperature and the threshold of the residual lists moved.

## What failed

- **A limit on the unread mass alone** gave 46% of e5 prose a further round; a later run without a second probe had 26%. The limit is now mostly relative.
- **A fixed unread share of 0.15 to 0.2** read 29 MB for prose at 1M rows, and lost recall behind selective filters (0.93). The share now grows with the rarity of a neighbor.
- **A relative limit in few effective dimensions**: with the nearest 200 rows excluded, 12-dimensional data fell to 0.735. Their cosines have no long tail, so the limits shrink with the cosine's deviation.
- **Verifying by the unscored share of all probability**, instead of by its sum, saved rounds but lowered near-duplicates to 0.86. A sum of 0.3 for each neighbor also failed a recall test, and 0.2 passes.
- **Dropping candidates among 70 matches** gave 0.925 on Cauchy elements, whose estimates are mere noise. Nothing is dropped where an eighth of the matches are candidates.
- **Reading the unrouted segments while opening the others** cost every query of two segments a round. The fleet's benchmark found it; a benchmark of one segment cannot.
- **The first model missed three cases** that an independent test found: short queries among rows of unequal norms (0.785), sparse vectors (0.81), and the deletion of each query's 100 nearest rows (0.91).
  The deviation now includes the radial direction, sparse columns are not routed, and a probe deepens where near rows match less often than others.
  A [calibration at build time](recall-calibration.md) has since replaced most of these rules.
- **One tolerance for all queries** left three synthetic classes at 0.90 to 0.93 once a test routed every distribution: duplicates and distant dense groups. Results with many ties, outliers, and segments with over a tenth deleted now take a second probe sooner.
- **Counting zeros** did not identify mixtures of few features: rotated or with noise, they had 0.82 to 0.85. Their cosines have a long tail: the 99th percentile is 3.9 times the 84th, against 2.2 to 2.9 in six corpora of embeddings. That ratio now widens the deviation. Estimated from 64 clusters, it missed such data in two of six runs (0.81); from 512, all six have at least 0.98. After the deletion of each query's 100 nearest rows, one of eight seeds still has 0.845. The kurtosis does not separate them (6.2, and 6.9 with e5).
- **A dearer request for small filtered probes** changed no count. Dropping a third more candidates behind a filter brought the cold test of 20,000 rows from 21 requests within its 20.

## Results

Recall@10, then GETs and MB without the head, for 40 to 200 queries a kind, so differences of 0.01 are noise. One run each, before the last three changes above.
The constants were tuned on Django, e5, the CSV corpus, Linux and the synthetic fleet. The held-out corpus served only to reproduce the three missed cases.

| Corpus | prose | code | question | identifier | word | rare | rare+prose | rare+code | Prose with a further round |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| Django, mpnet | 0.966, 14, 1.5 | 0.974, 9, 0.6 | 0.957 | 0.954 | 0.965 | 0.992 | 0.981 | 0.976 | 0.5% |
| Django in three segments, 4% deleted | 0.957, 18, 1.9 | 0.975, 13, 1.0 | | | | | | | 0% |
| Crates, e5 | 0.989, 51, 6.7 | 0.998, 12, 1.8 | 0.992 | 0.980 | 1.000 | 0.997 | 0.998 | 0.997 | 7% |
| Python, MiniLM | 0.989, 16, 2.2 | 0.983, 8, 0.8 | 0.985 | 0.980 | 0.992 | 0.993 | 0.988 | 0.991 | 3% |
| CSV, MiniLM | 0.987, 11, 2.0 | 0.997, 6, 1.0 | 0.992 | 0.993 | 0.981 | 1.000 | 1.000 | 0.991 | 4.5% |
| Held out, multi-qa | 0.981, 21, 2.7 | 0.979, 10, 1.2 | 0.983 | 0.983 | 0.975 | 0.995 | 0.995 | 0.983 | 1.5% |
| Linux, MiniLM, 1M rows | 0.966, 116, 21 | 0.978, 18, 5.3 | 0.982 | 0.953 | 0.957 | 0.983 | 0.964 | 0.983 | 5% |

On Django, 25 filters from 0.01% to 99%, including opposing ones, have at least 0.966. The whole scan of e5 prose took 66 GETs and 11.5 MB.

## What is missing

- At 1M rows, prose exceeds the budget of 36 GETs and 12 MB. Half of its GETs are rows, as with e5: codes of 384 bits leave hundreds of candidates. Longer codes should close that.
- A filter on an attribute without an ordered copy still reads all 6 MB of codes, to save a round.
- The root grew from 203 to 375 KB at 50,000 rows, and a save puts 0.79 MB instead of at most 0.65.
