# Frequent destructive writes lost restore points

**Found by** the fixes of loss-35 and loss-36, which left both cases open.

## Over 256 deletions, or 32 overwrites

**Cause.** The head listed every restore point, so it dropped those in the middle.

**Fix.** Since format version 5, older ones move to [pages](../restore-point-pages.md). Version 4 keeps its limit.

**Tests.** `each_of_more_than_256_deletions_of_one_day_is_undone`, and `restore_points/pages.rs` and `backup/restore_point_pages.rs` for the new code.

## A write between two destructive ones of one group

**Cause.** A destructive write [joined a group](destructive-writes-lose-group-commit.md) if *any* earlier write was of its kind, and their restore point has the group's base.

**Fix.** It joins only if all are.

**Cost.** Each change from another write to a destructive one starts a group, so a namespace takes about 12 of those a second.
A version and a record for each destructive write within one swap would lift that. It was not built: no query would ever have seen those versions, and a group would upload a head for each.

**Tests.** `write_between_two_queued_deletions_is_in_a_restore_point`, `overwrites_that_alternate_with_small_writes_keep_up_with_20_writes_a_second`.
