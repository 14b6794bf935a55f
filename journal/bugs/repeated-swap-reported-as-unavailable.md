# A repeated swap got `unavailable` and applied

- **Found by** the independent test of the fixes of disks and swaps.
- **Symptom.** A proxy repeats a slow PUT. With 409s for the repeats, the `DELETE` of a damaged head got `unavailable` and applied. With a 403, any write does.
- **Cause.** `replace_damaged_head` took a 409 as proof of failure, and all swaps take a 403 as that.
- **Fix.** That deletion is now in doubt after a 409.
- **What remains.** The 403, for which no fix was tried. Treating it as in doubt would give every write `unknown_outcome` under a wrong bucket policy, which is far more common.
- **Tests.** `deletion_of_a_damaged_head_that_conflicts_with_itself_is_not_reported_as_failed`, and the expected failure `swap_whose_repeat_is_refused_has_an_unknown_outcome`.
