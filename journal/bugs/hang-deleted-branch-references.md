# Many deleted branches stopped the collection of their source

**Found by.** The independent test of the storage fixes.

**Symptom.** After 900 branches were deleted, every purge of their source failed.

**Cause.** Each deleted reference was confirmed by a sequential GET, all under one timeout of 60 s, so the branch index never shrank.

**Fix.** These reads run 16 at a time, each with its own timeout. An update of the index that loses its swap is applied to the new index.

**Cost.** None.

**Tests.** `index_with_many_deleted_references_is_collected`.
