# loss-25: a namespace that was recovered from its branch lost its segments

**Found by.** The independent test of the life cycle of stored objects.

**Symptom.** A namespace with a corrupt head was deleted and branched from its earlier branch, which was then purged. After the grace period, collection deleted its live segment.

**Cause.** The head had the segment twice: as its own garbage, and as a live shared segment. Collection saw the second only by following a cycle of checkpoints, which the corrupt head had lost.

**Fix.** The origin's own head counts as a user, both in its own collection and in that of a branch. No checkpoint is needed for that.

**Test.** `namespace_that_is_recovered_from_its_branch_keeps_its_own_segment`.
