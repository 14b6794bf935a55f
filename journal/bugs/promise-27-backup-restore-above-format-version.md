# A restore from the backup ignored `--max-format-version` (promise-27)

**Found by** the independent test of the operator's tools.

**Symptom.** A cluster that was held at an earlier version stored the segments of a later one, which broke its rollback.

**Fix.** The restore is a 400 if a segment or the schema needs a version above the one that the cluster writes.

**Test.** `restore_stores_no_segment_above_the_write_version`.
