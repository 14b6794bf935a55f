# Nearly equal outliers had a recall of 0.8

- **Found by** a sweep of `vector_recall.rs` with other seeds and ten more distributions. Of 3,480 classes, 5 were below 0.9 and 16 below 0.95.
- **Symptom.** Unit queries on rows of another scale, such as integers around 100, had 0.80.
- **Cause.** The bounds hold for the mean of independent queries. These queries are equal in the scale of the rows, so all miss the same rows.
- **Fix.** An outlier gets the bounds of a result with many ties. It is at twice or half the distance from the center that any cluster has.
- **First attempt.** With only that rule, a new seed gave 0.81 for the midpoints of dense groups, which are inside the data. So a query is also an outlier at three times the
  distance from its neighbors that those have from their centroids.
- **Result.** In 6,720 classes, of which 4,480 had unseen seeds and sizes, the lowest recall is 0.968.
- **Cost.** None on real or synthetic embeddings. A single query that is repeated still has no bound.
- **Test.** `recall_holds_for_nearly_equal_outliers`.
