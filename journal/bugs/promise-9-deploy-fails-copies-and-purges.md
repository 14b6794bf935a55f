# A deploy failed long copies and purges

**Found by:** The independent check of recorded histories.

**Symptom:** A copy of 12 s, and 7 of 101 purges, got a 503 during a rolling deploy.

**Cause:** The forwarder did not repeat a copy after its first 10 s. A purge failed at a draining member's closed port.

**Fix:** The owner refuses a copy as soon as its destination moves, and the forwarder does not count the time up to a refusal. A purge waits
until a draining member answers or leaves. It does not wait for an eviction, since an evicted node may still run with its cache.

**Cost:** The copy starts again, and the sweep deletes what its cancelled requests store.

**Tests:** `long_copy_starts_again_as_soon_as_its_destination_moves`, `purge_waits_for_a_draining_member_that_has_closed_its_port`.
