# Queued and forwarded writes outlived their deadline

**Found by:** The independent check of recorded histories.

**Symptom:** A write took 30 s behind a merge's stalled swap, and a delayed forwarded write committed after 18 s.

**Cause:** The caller awaited its group without a timer. The owner restarted the timeout, and the forwarder confirmed the write at any time.

**Fix:** The caller and the group race for a claim. If the caller wins at its deadline, the write is withdrawn. Otherwise it waits 400 ms, then
reports an unknown outcome and keeps its segments. The forwarder confirms no write after its deadline, and waits 500 ms for a swap.
The deadline is that much earlier than the promised response. A first version waited 3 and 4 s after the promised time, which broke the promise.

A plain timeout was rejected: it counts as definite, and would delete a segment that the swap in flight publishes.

**Cost:** A swap that ends over 400 ms after the deadline is an `unknown_outcome` instead of a late 200.

**Tests:** `queued_write_is_withdrawn_at_its_deadline`, `write_that_expires_during_its_swap_keeps_its_segment`,
`write_that_reaches_the_owner_after_its_deadline`.
