# One wrong clock made retries apply twice

- **Found by** the independent test of the core under faults.
- **Symptom.** One of three nodes stepped its wall clock 11 minutes forward. SDK retries and keyed repeats, seconds after their first attempts, overwrote newer writes.
- **Cause.** Receipts and fingerprints were dated and expired by the owner's clock alone.
- **Fix** (`clocks.rs`). They use the median of that clock and those of the up to four members that get the owner's heartbeats, if it differs by over 10 s.
  A peer's reading advances with the monotonic clock, so a local step is corrected at once.
- **Cost.** Two medians of five values for each write.
- **What remains.** Without a majority of right clocks, the owner's counts. A single node that restarts cannot distinguish a step from a downtime, after which
  [a key must expire](loss-1-expired-idempotency-key.md). Preferring the earlier of two clocks was rejected, because a slow peer would then extend every key.
  So was a vote of former members, in which a restarting node with a wrong clock counts several times.
- **Tests.** `retry_is_recognized_after_a_move_from_or_to_a_node_with_a_wrong_clock`, `majority_corrects_a_clock_step_before_the_next_reading`.
  `retry_is_recognized_after_a_clock_step_of_the_only_node` is an expected failure.
