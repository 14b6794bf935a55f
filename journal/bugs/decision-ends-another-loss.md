# The decision on one loss ended another

**Found by** the independent test of the last fixes. The tests of the fix found the other cases.

**Symptom.** A restore or overwrite of a second loss that no commit had followed ended the first, which a purge then erased. So did a restore of any version,
and a decision on a rollback that the owner had noticed. An overwrite also dropped an earlier loss that only the copy had.

**Cause.** Both actions ended the head's lost copy, whichever snapshot they had restored or discarded.

**Fix.** A restore releases the restore point whose snapshot it has restored. An overwrite discards a diverged copy, or else the head's lost copy.
If only that copy has an earlier loss, it is imported first. See [the rule](../decisions-on-losses.md).

The first version of this fix still discarded the earlier loss if the diverged copy was a tombstone, whose import adds no restore point.
The independent test of losses found that, and 1,000 generated sequences had not.

**Cost.** After a restore of another version, the report of the loss stays until its own restore or overwrite.

**Tests.** `backup/loss_sequences.rs`, `backup/several_losses.rs`, `decision_on_pending_loss_ends_earlier_loss.py`.
