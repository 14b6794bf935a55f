# Recall was 0.72 for a rare topic with an unrelated main topic

- **Found by** the independent test of recall. It reopened [an earlier bug](recall-is-low-for-query-with-rare-and-common-topic.md), whose test has 100 rare topics.
- **Symptom.** Each of 60,000 rows has one of 1,000 main topics and one of 6,000 rare ones. The query is a rare topic plus half of another main topic.
- **Cause.** 1,224 residual lists cannot cover 6,000 directions. The main topic's cluster supplied ten rows at the predicted distance, so the search read no more.
- **Fix.** [Cosine bounds](../cosine-bounds.md). A query that is far from its nearest rows reads the whole column, and one like the rows still reads a few clusters.
- **Wrong guess.** A first version passed the reported case, and had 0.64 for noisier rows and queries without noise. The test has such a variant.
- **A rest.** The independent test of queries then found 0.75 to 0.84 among anisotropic noise. Isotropic queries have since got [a margin](../cosine-bounds.md#isotropic-queries).
- **Tests.** `tests/faults/recall_is_low_for_rare_topic_among_anisotropic_noise.py`, `cosine_bounds::recall_holds_for_a_rare_topic_with_an_unrelated_main_topic`, and for the segments of 0.4.0 `test_recall_holds_before_and_after_the_recalibration`.
