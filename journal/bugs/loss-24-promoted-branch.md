# loss-24: a promoted backup lost the segments of a branch that had been reset

**Found by.** The independent test of the operator's tools.

**Symptom.** The backup had a branch's head from after its reset, and its source's from before. The promoted cluster deleted the shared segments, which had been copied long before.

**Cause.** The branch's path named a checkpoint that the source's copy lacked, so the earlier checkpoint counted as unused.

**Fix.** A checkpoint [stays while its holder uses a segment that it names](../retention-rule.md), whichever operation brought that. A promoted store is also [audited](../checkpoint-audit.md) before it deletes a segment.

**Test.** `earlier_checkpoint_protects_a_branch_that_was_reset`.
