# Known limits of 0.4.0 that have no entry under their id

These were **found by** the release's own documents and checks. This entry says where each stands.

| Id | Limit | State |
|---|---|---|
| known-4, -8, -11, -14 | The window of repeats; the asynchronous backup; an ETag that does not change; clock rates | Unchanged, as stated limits and assumptions. No test |
| known-10, -51, -82 | Failing seeds | Errors of the check, [now fixed](../simulation-workloads.md). known-51's seed was not replayed |
| known-13 | Further classes of low recall | Several were found and fixed. A weak topic at 1M to 2M rows has 0.907 to 0.94, so others may remain |
| known-15, -37 | [Incomplete listings](loss-incomplete-listing.md) | Open, with expected failures. An orphan is by definition named by no record, so only a listing finds it |
| known-16 | [A misplaced page](wrong-20-misplaced-page.md) in old segments | Open until the sweep has rewritten them, with an expected failure |
| known-19 | A crash loses unreported usage | Unchanged. An exact count needs a commit for each query. No test |
| known-21, -61, -71, -81 | Congestion, goodput and missed targets | Improved and [measured](../full-scale-release.md); [many targets](../figures-of-development-builds.md) are still missed |
| known-34 | An ignored SIGTERM; an unready node | Never reproduced |
| known-36 | Lost commits outlast the erasure deadline | They [expire](../lost-commits.md) from format version 5 |
| known-38 | Wrong wall clocks delay erasure | Unchanged. A deadline that outlasts restarts needs some wall clock. No test |
| known-40 | Erasure omits versions, uploads, absent disks and names | Unchanged. The nodes' policy permits no listing of versions or uploads, no process runs on an absent disk, and a tombstone's key is its name. No test |
| known-41 | The scan after a lost head | Replaced by [records of branches](known-5-6-single-record-of-a-branch.md). A scan of every head remains after an upgrade or a promotion |
| known-83 | Undetected mutations | Each mutation of a safety rule [has a test](../../tests/mutations/README.md) |
| known-86, -87, -91, -92 | Lost coverage and stale scripts | Not examined one by one. The reviews of tests list what was restored |
| known-89 | The full scale had no oracle | [It has one now](../full-scale-release.md) |
| known-90 | Amazon S3, a real KMS, Envoy, the container, other SDKs and 100M rows | Still not run. The simulation now has rollbacks of the store |
