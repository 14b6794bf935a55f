# Collection deleted a branch's segments after the loss of its reference and the index

- **Found by** a review of the fix for a [lost reference](lost-branch-reference.md).
- **Symptom.** After both objects were lost, the source's next collection deleted the shared segment, and the branch's queries failed.
- **Cause.** An absent index counted as proof that a namespace has no branch.
- **Fix.** Each index object has a random id, which the source's head records. While a recorded id is missing, and for two more sweeps, collection retains
  every segment. The sweep of a branch stores a reference under each origin from which no stored references lead to it. A sweep that fails,
  as it does with a damaged head, still indexes the stored references.
- **Rejected.** A flag in the head: the next branch stores a new root, which hides the loss. An empty index for every namespace: it adds a PUT to each creation.
  A record before the branch's acknowledgement: another node's swap can keep losing to the source's writes.
- **Cost.** A background swap of the source's head for a new index object, 20 bytes in that object, and in each sweep another read of the index and a LIST
  for each branch and ancestor.
- **Tests.** The module `lost_branch_index`. Nine rules were disabled one at a time. Each failed a test, and each of the module's first nine regression tests failed for one of them.
- **What remains.** A loss before the record, which format version 2 cannot store: `branch_keeps_its_rows_after_the_loss_of_an_unrecorded_index`.
  The tombstone that replaces a damaged head also lacks it until a sweep. A [scan](collection-resumes-without-proof.md) now finds a branch whose sweep fails during the whole wait.
- **The collector of 0.2.0** only lists references, and cannot change. With that binary, the loss of the reference alone let a purge delete the shared segment.
  `collector_of_an_earlier_release_keeps_a_branch_whose_reference_is_lost` models it by hiding the index.
- **Branches of 0.2.0.** Their sweep now indexes them even if no listing shows the reference. Collection cannot wait for that: nothing tells their source from
  any other namespace of 0.2.0, so every purge would retain its objects for two days after each upgrade.
