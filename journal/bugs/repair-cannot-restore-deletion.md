# A backed-up deletion could not be repaired

**Found by** the second independent test of the operator's tools.

**Symptom.** After a rollback had revived a deleted namespace, or its tombstone was corrupt, `verify --repair` and the advised restore were a 404.

**Fix.** If the head lacks commits of a copy that is a tombstone, the restore commits a deletion, with the copy's restore points.

**Test.** `repair_restores_a_deletion`.
