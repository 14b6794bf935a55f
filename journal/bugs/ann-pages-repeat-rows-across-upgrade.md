# `ANN` pages repeat a row across the upgrade from 0.4.0

**Open.**

- **Found by** the independent test of answers and clients.
- **Symptom.** If 0.4.0 answers the first page of a query and a later release the second, both at one `snapshot_version`, 22 of 300 queries repeat a row.
- **Cause.** A page is its search without the rows of the earlier pages, which it computes again. The [recall fix](../cosine-bounds.md) reads more clusters, so its first page differs from the one that 0.4.0 returned.
- **Why it is not fixed.** A request does not say which release answered its earlier pages. The later release would have to search as 0.4.0 did, with a recall as low as 0.39, or give each namespace a new version before it answers.
  That is a write for every cold query, and during the deploy both releases would answer at the new version too.
- **No fix exists.** Let the first page of a query be A on 0.4.0 and B on the later release. The request for the second page is the same after either, and 0.4.0 stores nothing about it, so its answer is the same.
  After A, that answer must have the neighbors in B that A has missed, or the client never gets them. After B, it must not have them. Both hold only if B is A, which is the recall of 0.4.0.
  Searching as 0.4.0 did until format version 5 only moves the change to that moment, and prolongs the low recall.
- **Test.** `test_pages_of_one_version_repeat_no_row_across_the_upgrade` is an expected failure.
