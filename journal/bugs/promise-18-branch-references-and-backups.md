# Restores leaked branch references, and a read-only backup stored a copy

**Found by** the independent test of the data lifecycle.

## References

**Symptom.** 17 restores left 34 references while one unrelated branch existed. A branch that was deleted and created again also kept its earlier references.

**Cause.** The collector could not tell through which references a segment had come, so on a cycle any shared segment kept all of them.

**Fix.** Since format version 3, a head has the path of each shared segment, and a reference lasts only while a path has it. A segment without a path, or with over 256 references in it, falls under the old rule.

A segment that outlives several restores still keeps their references, until it is replaced. Removing such loops from a path is unsafe: a paused collector that has seen the segment leave a namespace would not see it return.

**Tests.** `restore_keeps_its_references_only_while_a_segment_has_passed_through_them`, `branch_that_is_created_again_keeps_one_reference`.

## Backups

**Symptom.** The `read_only` branch of an unsettled source merged all rows into an object of its own.

**Cause.** The flag changed `updated_at_ms`, which ended the branch's exemption from compaction.

**Fix.** The head records that the branch's writes have changed no row. Leaving the time unchanged was rejected, because the order of writes across a move depends on it.

**Test.** `read_only_flag_does_not_end_the_sharing_of_a_branch`.
