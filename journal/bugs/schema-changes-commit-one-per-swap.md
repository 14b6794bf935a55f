# Concurrent schema changes to one row committed one per swap

**Found by** the independent fault checks, in `concurrent_schema_changes`. The fix of `loss-8` caused it.

**Symptom.** Of 200 concurrent upserts to one id that each add an attribute, 115 committed in 9.7 s and 85 got a 503.
0.2.0 commits all of them in 0.51 s.

**Cause.** All 200 are prepared against the same schema, so the first commit makes the others stale. The group returned the second
write for a new preparation. That blocked the 198 behind it, which overlap it, before they could find their own staleness.
So each swap found one stale write. A deletion or a sweep ahead of such a series has the same effect.

**Fix.** A blocked write checks its preparation too, so all stale writes return at once and share the next group.
Preparing a stale write inside its group would also work, but each write would have to keep its parsed request until its commit.

**Test.** `write_order::overlapping_writes_with_stale_preparations_share_swaps` counts the versions, after a schema change and after a deletion.
