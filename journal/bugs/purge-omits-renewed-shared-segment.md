# A purge reported no branch while a copy renewed the shared segment

- **Found by** the independent test of the fixes of storage.
- **Symptom.** During a long copy, a purge reported no retained object although a branch kept the deleted rows.
- **Cause.** The copy's renewal changed the time of the garbage entry, so the purge did not remove it from the head. A purge reports only orphans.
- **Fix.** A collection without a grace period compares only the names of its own segments.
- **Test.** `purge_reports_a_branch_while_a_copy_renews_the_shared_segment`.
