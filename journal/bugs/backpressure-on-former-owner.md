# A write waited for compaction on its former owner

**Found by:** The independent test of the core under faults.

**Symptom:** Bulk writes got a 429 after 12 s during a deploy, while the next owner accepted others.

**Cause:** The wait ended only at a new head, which a former owner never installs.

**Fix:** It also ends with the tenure, and the write is forwarded again.

**Cost:** A timer every 100 ms for each waiting write.

**Tests:** `write_that_waits_for_compaction_is_refused_as_soon_as_its_namespace_moves`.
