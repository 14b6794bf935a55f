# After a second rollback, a purge erased the commits that the first had lost

**Found by** a lead of the independent test of backups.

**Cause.** A head names one lost copy, and a purge kept only the restore point of that. The second import replaced the name.

**Fix.** While a loss awaits a decision, a purge keeps every restore point with the reason `lost_commits`. A restore from the backup selects the latest, and `as_of` an earlier one.

**Test.** `purge_keeps_the_commits_of_both_of_two_losses`.
