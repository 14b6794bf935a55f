# A restore from the backup destroyed the only copy of other snapshots (loss-30)

**Found by** the independent test of the operator's tools.

**Symptom.** Over a corrupt or rolled-back head, a restore kept one snapshot of the copy. The next round replaced the copy, with its newest snapshot and its restore points.

**Cause.** The new head superseded the copy, but had none of its restore points.

**Fix.** The restore copies the newest snapshot and each restore point that the head lacks, and the superseding swap adds them as restore points. A snapshot keeps its
version, unless the head has given that to another one. It then gets one above both. The table is therefore in the order of writes, not of versions.
The copy's receipts and fingerprints are inherited too, so the repeat of a restored write does not apply again. A snapshot that is unreadable in the backup is skipped with a warning.

**Rejected.** Naming the backup's objects in the head without a copy: a collector may be deleting those names, and the restore points would be readable only in the backup.
Refusing the restore without an explicit discard: the restore is the documented remedy.

**Cost.** Such a restore copies the objects of the restore points too, up to 8.5 times the size of a namespace that was edited all day, before its swap.

**Tests.** `restore_keeps_every_snapshot_of_the_copy`, `restore_recognizes_the_repeat_of_a_write_that_only_the_copy_had`.
