# A chain of short-lived branches restored no lost reference

- **Found by** the independent test of the fix for a [lost reference and index](lost-reference-and-branch-index.md).
- **Symptom.** After both losses, each branch was branched and then deleted, about seven times in each sweep interval. In two runs, 13 and 15 of 120 chains lost their segment.
- **Cause.** Only the sweep of a live branch restored a reference, and none had to happen before the source's collection resumed.
- **Fix.** The sweep of a branch, even a deleted one, also restores the references for the segments that it has passed on to its own branches.
- **Cost.** Such a deleted branch adds a LIST for each ancestor to each sweep.
- **Test.** `chain_of_short_lived_branches_keeps_its_rows_after_the_loss_of_the_first_reference`.
- **Segments without a path** were shared before format version 3, or through over 256 branches. A [scan](collection-resumes-without-proof.md) now finds them.
