# Recall was as low as 0.39 for a minority without its dominant factor

- **Found by** the independent test of recall. It is the open part of [an earlier bug](recall-is-low-for-query-without-dominant-factor.md), which is `known-12`.
- **Symptom.** 20,000 of 120,000 rows are sums of three factors, and a query has only the two weaker ones. Recall@10 was 0.39 to 0.89, depending on the other rows.
  With real embeddings of code beside templated log lines, queries like "errors of checkout in tokyo" had 0.89.
- **Cause.** The calibration is a mean over the column, so the majority set the temperature. The neighbors are in the clusters of every value of the strongest factor, at cosines that this temperature excludes.
- **Fix.** [Cosine bounds](../cosine-bounds.md), which each cluster gets from its own rows. That entry has the failed attempts.
- **Cost.** A query reads most of such a minority, even one that is about the other rows: prose beside logs takes twice the bytes.
- **Tests.** `cosine_bounds::recall_holds_for_a_minority_without_its_dominant_factor`, and `tests/faults/recall_is_low_for_minority_without_dominant_factor.py`.
