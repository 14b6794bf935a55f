# A purge succeeded although it retained segments that no branch shared

- **Found by** a review of the fix for a [lost reference and index](lost-reference-and-branch-index.md). Three nodes and a simulated store, as separate processes, confirmed it.
- **Symptom.** For up to three sweeps after the loss, a purge was a 200 with `retained_object_count` 1 and no retaining branch. The deleted rows stayed in the bucket.
- **Cause.** A segment that an unknown branch might use counted as shared.
- **Fix.** The purge starts the [scan](collection-resumes-without-proof.md), and waits 50 s for it. If it must still retain a segment without a known branch, it is a 503.
  On the same processes, it now deleted the unshared segment, and named the branch of a shared one.
- **Rejected.** Only the 503: it would refuse erasure for up to three days.
- **Cost.** The first purge after such a loss took 46 s instead of 1 s.
- **Tests.** `purge_deletes_unshared_segments_after_the_loss_of_the_index`, `purge_fails_until_a_slow_scan_has_ended`, `purge_fails_while_the_head_of_an_unknown_branch_is_damaged`.
