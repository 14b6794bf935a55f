# A merge failed forever if its live rows were far larger than the mean

- **Found by** the independent test of [the limit on merges in memory](known-25-39-builds-without-scratch-disk.md), which caused it.
- **Symptom.** After the small rows of a segment were deleted and 400 MB of large ones stayed, each purge was a 500, and a new index was never built. The disk was healthy.
- **Cause.** The size of the live rows is estimated from the mean row. Below 8 MiB a merge uses no scratch files, so this one reached the limit of a merge in memory, and nothing repeated it.
- **Fix.** Such a merge starts again with scratch files. Without them, a part that is still too large after three halvings is bisected until it fits.
- **Tests.** `merge_of_large_surviving_rows_always_fails.py`, and `purge_succeeds_if_the_live_rows_are_far_larger_than_the_mean` for the bisection.
