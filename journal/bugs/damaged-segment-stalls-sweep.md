# One damaged segment stalled the sweep, and made a purge a 429

**Found by** an independent test of storage faults and upgrades.

**Symptom.** With one wrong bit in a segment that was due for erasure, other namespaces missed their deadline. Its purge waited for a minute, and then reported a backlog of writes.

**Cause.** The rewrite never learned that its merge had failed, and started it again until its timeout. The sweep waited for that.

**Fix.** A merge's lasting error ends the rewrite, so a purge is a 500 that names the object. The sweep waits for a rewrite for at most 1/256 of its interval, or 2 s, and then leaves it running.

**Tests.** `damaged_segment_fails_a_purge_at_once_with_its_key`, `rewrite_that_does_not_end_continues_without_delaying_the_sweep`.
