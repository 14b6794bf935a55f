# The backup kept a corrupt head of an idle namespace

**Found by** the independent test of the operator's tools.

**Symptom.** Three sweeps skipped the head, and a promotion lacked its rows. A corrupt `store/backup-state` stopped the backup and `verify`.

**Cause.** The sweep skipped a copy that was newer than its head, as a corrupt one is. Nothing replaced the state.

**Fix.** The sweep compares [the copy's ETag](../backup-clock.md) too, and also replaces the head of another name. A node recreates the state if the
recorded location is its own.

**Test.** `sweep_replaces_a_corrupt_or_misplaced_head_of_the_backup` and `damaged_state_stops_neither_the_backup_nor_its_verification`.
