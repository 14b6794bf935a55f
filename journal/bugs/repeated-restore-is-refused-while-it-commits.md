# A restore from the backup was refused, and then applied

**Found by** simulation seed 23642. A poll's connection closed while its swap was in flight. The repeated poll started another attempt, which read the backup again. That had dropped the restore point meanwhile,
so the client got a 410, and then the first swap applied. A repeat after the commit was refused likewise, although its receipt was in the head.

Every other write takes its refusal from a commit, which follows the earlier swaps and finds their receipts. A restore from the backup now does so too, unless its head is damaged.
The test is `repeat_of_an_applied_restore_succeeds_after_the_backup_has_dropped_its_source`.
