# Collection deleted a branch's segments after the store lost its reference

- **Found by** a review of the branch index, and by the independent test of storage and the data lifecycle.
- **Symptom.** After another tool deleted the empty object `branch!…`, collection deleted the segments that the branch shared, and its queries were a 500.
- **Cause.** An entry of the index counted only while its reference existed, since its absence was the sign of an unused reference.
- **Fix.** An entry counts as a reference. It leaves the index only when a collection has read the branches and found it unused, or when its operation has definitely failed.
- **Cost.** The entry of a reference that 0.2.0 deleted stays until the source's next collection. A collection saves a LIST and a GET for each reference.
- **Test.** `lost_references_delete_no_shared_segment`.
