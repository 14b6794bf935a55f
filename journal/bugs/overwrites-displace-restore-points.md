# Ordinary upserts removed the restore point of a wrong patch

**Found by** the independent test of the fixes of lost data. The fix of loss-36 had caused it.

**Cause.** An upsert over half of the rows took a point with the reason of a patch, and counted against the same bound. 0.4.0 took none, and kept the patch's.

**Fix.** Overwrites have the reason `row_overwrite` and their own bound: the oldest and the newest 16. The reason needs format version 5; until then they are small changes.

**Test.** `overwrites_do_not_displace_the_restore_point_of_a_patch`.
