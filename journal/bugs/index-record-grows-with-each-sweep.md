# A source's head grew without bound, and each sweep rewrote it

- **Found by** the independent test of the fixes of storage.
- **Symptom.** With 100 branches between sweeps, the head grew by 950 bytes a sweep. Idle sources and tombstones were rewritten too.
- **Cause.** `IndexRecordUpdate` kept the ids of all versions of an index object, so the record never equalled the stored ids.
- **Fix.** It keeps only the latest id of each object.
- **Test.** `sweep_does_not_rewrite_the_head_of_a_source_without_new_branches`.
