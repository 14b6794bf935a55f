# After a restart, the backup's time passed the uncopied write of a missing head

**Found by** the independent test of the last fixes, as [an earlier entry](status-omits-excluded-namespace.md) had predicted. Release 0.4.0 has it too.

**Cause.** A new owner made tasks only for the heads in its listing of the slot.

**Fix.** It also makes one for each name without a head that has other objects, a marker that proves a head, or an entry among the state's failures.
Markers are not ordered by slot, and listing 40M of them takes 40,000 requests on each node. So with 4,000 under one prefix, which is about 64,000 namespaces,
it lists the slot in the backup instead. It also does so for a head record without its tombstone.

**Cost.** Each pass that has received slots lists the markers: 16 to 64 requests for one bucket. In a larger store, a takeover lists the slots in both stores.

**Rejected.** A record of each write before its acknowledgement would close the cases below, at a PUT in the backup for each commit, and an outage of the backup would stop writes.

**Open.** The time can still pass a write that the store has lost together with its traces, if the owner changes before its copy:

- a head that is rolled back to exactly its copy, or is lost with its marker and its segments (the sweep then reports the copy);
- in a larger store, a missing head that has neither a copy nor a segment. `verify` names it.

**Tests.** `backup/missing_heads.rs`, which has two expected failures, and `restart_hides_missing_head_from_backup.py`.
