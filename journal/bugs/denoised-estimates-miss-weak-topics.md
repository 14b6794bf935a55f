# Denoised estimates missed the rows of a weak topic

- **Found by** the independent test of the fixes of queries and merges.
- **Symptom.** On 440,000 rows, recall@10 was 0.74 to 0.89 for queries outside the principal axes, if their neighbors have a weak topic there, or more variance. One such case had 0.975 in format version 4. No release had the bug.
- **Cause.** The [filter](../denoised-estimates.md) takes those directions for noise, so such a row survived only through its plain estimate, with a penalty of 1.9 standard errors.
  A search dropped the filter once a neighbor refuted it, but the neighbors that would have were the ones that it had dropped.
- **Fix.** Estimates are plain again, and a column stores no axes.
- **Cost.** By that entry's figures, a vector that is unrelated to the rows reads 1.8 to 1.9 times the bytes, as in 0.4.0. It missed the cold limit either way.
- **Wrong guess:** that only the [short codes](short-codes-miss-rare-topics.md) were unsafe, since the filter checks itself. Both assume that the directions of little variance do not decide the neighbors.
- **Tests.** `recall_holds_for_weak_topics_beside_noisy_rows` had 0.568. `tests/faults/recall_is_low_for_weak_topic_outside_principal_axes.py` is the original case, and too slow for CI.
  The assertion that an isotropic query reads half the rows left with the filter, as did the test of which columns have axes.
