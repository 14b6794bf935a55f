# A deploy failed a slow commit

**Found by:** The independent test of the core under faults.

**Symptom:** A patch of 3 s got a 503 when its owner drained.

**Cause:** The lost lease was reported as `Unavailable`, which the forwarder does not repeat.

**Fix:** A write is cancelled within 100 ms of the end of its tenure, and no swap starts after that end. Both report `NotOwner`.

At first the next owner started again within the same deadline, which failed a write of over 5 s. An attempt that a handover ends no longer counts.

**Cost:** Each handover can delay the response by the time of the cancelled attempt.

**Tests:** `slow_filter_is_refused_as_soon_as_its_namespace_moves`, `deploy_does_not_fail_a_write_that_needs_most_of_its_time`.
