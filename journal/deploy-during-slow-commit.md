# A deploy failed a slow commit

**Found by:** The independent test of the core under faults.

**Symptom:** A patch of 3 s got a 503 when its owner drained.

**Cause:** The lost lease was reported as `Unavailable`, which the forwarder does not repeat.

**Fix:** A write is cancelled within 100 ms of the end of its tenure, and no swap starts after that end. Both report `NotOwner`.

**Cost:** The next owner starts again within the same deadline, so a write that needs most of it can still time out.

**Tests:** `slow_filter_is_refused_as_soon_as_its_namespace_moves`.
