# Recall was low for a query without the rows' dominant factor

- **Found by** an independent test. Release 0.3.0, which scans every code, passed it.
- **Symptom.** Each of 50,000 rows is the sum of three factors with 40 values, and a query has only the two weaker ones. Recall@10 was 0.72, and 0.82 to 0.85 with Zipf-distributed factors or a weak first one.
- **Cause.** The clusters follow the strongest factor, so such a query's neighbors are single rows in the clusters of all its values. Every sample query of the
  [calibration](../recall-calibration.md) had that factor, except the isotropic ones, which have none.
- **Fix.** A further kind of sample query: a row minus the mean of the nearest 25th, 80th or 250th of all rows. Its miss ratio bounds every probe of the column.
  That ratio is 0.2 to 0.3 on two real corpora, below that of their other classes, and 0.9 to 2.2 on these data. Above 0.4 it is multiplied by the square of its excess. That margin is tuned, not calibrated.
- **Result.** 0.987, 0.986 and 0.982, from half or all of the codes. With e5, whose ratio is 0.64, prose reads 3% more.
- **Test.** `tests/faults/recall_is_low_for_query_without_dominant_factor.py`.

| Attempt | Recall of the three variants |
|---|---|
| The mean of the rows at adjacent positions, without a margin | 0.83, 0.83, 0.88 |
| **Wrong guess:** that the misses have a long tail, which the quantile of 2% or 3% would show. Many neighbors are instead missed together, at a share that varies between queries | 0.69 to 0.74, 0.83, 0.82 to 0.86 |
| Adjacent positions, and a margin of the excess over 0.6 | 0.89, 0.94, 0.97 |
| The nearest clusters, with that margin | 0.94, 0.92, 0.96 |

## Such rows as a minority

[Cosine bounds](wrong-32-recall-of-minority-without-dominant-factor.md) have since fixed this.

If they are 20,000 of 120,000 rows, three data sets have a recall of 0.59, 0.78 and 0.82. Two remedies were measured, and neither suffices.

| Attempt | Result |
|---|---|
| A second probe if the nearest estimates are in at least five read clusters, and the model's mass there is under a quarter of that number (`experiments/cold-reads/refuted-model.patch`) | It detects 44%, 80% and 68% of these queries. It would also give a further round to 1% of real queries, and to 2.9% on 250,000 synthetic rows |
| 320 residual queries in each class, a class for an 800th of the rows, and a quantile of their worst neighbors | The further samples alone give 0.85, 0.91 and 0.82. In the third data set, at most 0.2% of the samples' neighbors are in the least likely 3% of the mass, which is fewer than in real corpora. So no quantile separates it |

A mean over a column cannot protect every region of it. A miss ratio for each range of clusters could, with samples from each range and a few bytes of root. It is not built.
