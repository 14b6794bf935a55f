# A rollback of a branch index went unnoticed

- **Found by** a review of the branch index. Tests confirmed it.
- **Symptom.** The store lost a reference, and had an earlier version of the index. A purge of the source deleted the branch's segment.
- **Cause.** All versions of an index object had the same id.
- **Fix.** A new entry makes the id odd, and the next sweep raises it to an even number. An id below the recorded one counts as a loss. The stored form is unchanged.
- **Rejected.** A higher id for each entry. Each branch operation would swap its source's head, and the operations after a rollback would reach the recorded id again and hide it.
  A swap that raises the id some seconds after each operation: a later operation that loses to it takes five round trips instead of three.
- **Cost.** For each object with new entries in a sweep interval, one more swap of it and up to two of the source's head, in the background.
- **Tests.** `branch_keeps_its_rows_after_a_rollback_of_the_index_across_a_sweep`, `first_branch_after_a_sweep_keeps_its_rows_after_a_rollback_of_the_index`.
- **What remains.** A branch that is younger than its source's last sweep: `branch_keeps_its_rows_after_a_rollback_of_the_index_between_two_sweeps`.
