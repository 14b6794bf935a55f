# `ANN` pages repeat a row across the upgrade from 0.4.0

**Open.**

- **Found by** the independent test of answers and clients.
- **Symptom.** If 0.4.0 answers the first page of a query and a later release the second, both at one `snapshot_version`, 22 of 300 queries repeat a row.
- **Cause.** A page is its search without the rows of the earlier pages, which it computes again. The [recall fix](../cosine-bounds.md) reads more clusters, so its first page differs from the one that 0.4.0 returned.
- **Why it is not fixed.** A request does not say which release answered its earlier pages. The later release would have to search as 0.4.0 did, with a recall as low as 0.39, or give each namespace a new version before it answers.
  That is a write for every cold query, and during the deploy both releases would answer at the new version too.
- **Test.** `test_pages_of_one_version_repeat_no_row_across_the_upgrade` is an expected failure.
