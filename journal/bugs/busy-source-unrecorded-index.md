# The head of a busy source did not record its branch index

- **Found by** the independent test of the fix for a [lost reference and index](lost-reference-and-branch-index.md).
- **Symptom.** A source had three writers, and a branch on another node. The store lost the reference and the index a minute later, and a purge deleted the shared segment.
- **Cause.** The branch's owner swapped the source's head itself, and all 32 attempts lost to writes. The record then waited for the sweep.
- **Fix.** It asks the source's owner to commit the ids, and swaps only if that fails.
- **Cost.** A new peer message. Only format version 3 sends it, so no released node receives it.
- **Test.** `branch_of_a_busy_source_keeps_its_rows_after_the_loss_of_its_reference_and_the_index`.
