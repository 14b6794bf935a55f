# Wrong writes that had no restore point (loss-36, known-9)

**Found by** the independent test of the life cycle, and the list of promises.

| Case | Cause | Fix |
|---|---|---|
| A deletion after 19 days without a sweep | The erasure limit of an old deleted row had passed | A point lasts at least a sixteenth of the erasure deadline, which exceeds the default retention |
| A deletion beside upserts | The rule compared the number of rows afterwards | It counts the rows that were deleted, overwritten or patched |
| An upsert over most rows | Upserts did not count | Half of the rows, and at least 20, count. A smaller minimum would give each save of a tiny namespace two round trips |
| The first hour | The first periodic point came after an hour | It comes before the first change of an existing row, so a load costs none |
| A deletion after 128 points | None was added | The oldest 128, the hourly ones and the newest 128 are kept. Overwrites have [their own bound](overwrites-displace-restore-points.md) |

**Cost.** One PUT for the first edit of a new namespace or branch, and the objects that its point retains. So a purge of the source names such a branch for a day.

**Open.** Of over 256 destructive writes in a day, those in the middle lose their points. Without a bound, a job that empties a namespace every second would have a head of
about 9 MB (calculated). Pages of points need a collection that reads them. `each_of_more_than_256_deletions_of_one_day_is_undone` is the expected failure.

**Changed tests.** `no_series_of_writes_removes_a_restore_point` expects all its 201 points instead of 128. Four tests of collection had relied on a first hour without restore
points, and now turn them off.

**Tests.** `tests/engine/restore_points/undo.rs`.
