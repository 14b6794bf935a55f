# The sweep did not restore a lost branch reference

- **Found by** the independent test of the operator's tools.
- **Symptom.** The bucket lost a reference and, several sweeps later, the branch index of its source. The next sweep deleted a shared segment, and queries of the branch were a 500.
- **Cause.** The sweep repaired the index from the references, but not the references from the index.
- **Fix.** If the listing of a slot has a source's index, the sweep reads it and stores each missing reference that is [in use](sweep-restores-deleted-references.md).
  If the bucket loses both records between two sweeps, nothing under the source names the branch.
- **Cost.** Each sweep sends two more GETs for a name that has had a branch, or 65 if its index has shards.
- **Test.** `sweep_restores_a_lost_reference`.
