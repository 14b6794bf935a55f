# One failing namespace blocked the purges of other tenants

**Found by** the independent test of the operator's tools.

**Symptom.** After the rollback of one head, the purge of an unrelated namespace that once had a branch was a 503, and the sweep compared nothing
after a restart.

**Cause.** Both waited for the least watermark of all slots.

**Fix.** A shared object [waits only for its own branches](../backup-clock.md#releases). The sweep ignores the slots of up to 16 failing namespaces,
and keeps the objects of their copies. With more of them, it repairs
the backup but deletes no orphan there, which an expected failure shows.

**Test.** `failing_namespace_delays_no_purge_and_no_sweep_of_another`.
