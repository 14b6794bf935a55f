# known-5, known-6: one lost or rolled-back record destroyed a branch

**Found by.** The expected failure `branch_that_every_listing_omits_keeps_its_segment`, and the [review of deleted tests](recovery-of-a-source-deletes-the-copy-of-its-branch.md).

**Symptom.** After a source's head was rolled back to before a branch, collection deleted the shared segments. So it did if the source lost a checkpoint page while listings omitted the branch.

**Cause.** The checkpoint was the only record of the branch that needs no listing.

**Fix.** The [holder list](../holder-list.md) is a second one.

**Tests.** That expected failure now passes. `branch_keeps_its_rows_after_the_rollback_of_its_source`, and the others of `rolled_back_sources.rs`.

**What remains.** A branch of release 0.2.0 has only a listed reference until the first sweep, [which no node can improve](loss-incomplete-listing.md#what-no-node-can-detect).
