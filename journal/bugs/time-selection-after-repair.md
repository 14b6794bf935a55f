# A time selected the wrong snapshot after a repair

**Found by** the independent test of the fixes of lost data.

| Case | Cause | Fix |
|---|---|---|
| A restore of an earlier snapshot over a corrupt head | The new head kept that snapshot's time of last write, and hid the newer points | It gets the time of the restore |
| The repair of a rolled-back deletion | The point of the revived head hid that of the real deletion | Any deletion between a snapshot's last write and the time excludes it |

**Tests.** `time_selects_its_snapshot_after_a_restore_over_a_corrupt_head`, `time_after_a_repaired_deletion_selects_no_snapshot`.
