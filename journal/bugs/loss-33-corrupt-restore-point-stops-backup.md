# A repair stopped a namespace's backup for a day

**Found by** the independent test of the operator's tools.

**Symptom.** After `verify --repair` of a segment that was corrupt before its first copy, no later write was copied.

**Cause.** The repair left a restore point with that segment. The backup skipped such an object only if it was missing.

**Fix.** It skips a corrupt one too. The skip had a second fault: once the object was put back and its point restored, the backup stored a head
without that live segment. It now checks each object that becomes live.

The first fix also skipped an object whose response was damaged in transit, which the simulation found. Reads of other ranges must now confirm the damage.

**Test.** `backup_omits_no_object_of_a_restore_point_whose_responses_are_damaged`, `restore_point_with_a_corrupt_object_does_not_stop_the_backup` and `backup_copies_an_object_that_was_put_back_once_it_is_live`.
