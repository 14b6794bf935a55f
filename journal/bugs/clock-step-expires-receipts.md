# One wrong clock made retries apply twice

- **Found by** the independent test of the core under faults.
- **Symptom.** One of three nodes stepped its wall clock 11 minutes forward. SDK retries and keyed repeats, seconds after their first attempts, overwrote newer writes.
- **Cause.** Receipts and fingerprints were dated and expired by the owner's clock alone.
- **Fix** (`clocks.rs`). They use the median of that clock and those of the up to four members that get the owner's heartbeats, if it differs by over 10 s.
  A peer's reading advances with the monotonic clock, so a local step is corrected at once.
- **Cost.** Two medians of five values for each write.
- **Rejected.** Preferring the earlier of two clocks lets a slow peer extend every key, which [must expire](loss-1-expired-idempotency-key.md).
  In a vote of former members, a restarting node with a wrong clock counts several times.
- **Tests.** `retry_is_recognized_after_a_move_from_or_to_a_node_with_a_wrong_clock`, `majority_corrects_a_clock_step_before_the_next_reading`.

## Without a majority of right clocks

- **Symptom.** The same followed a step of a single node or of all nodes, and the start of a second node with a wrong clock.
  The independent test of the cluster also showed it with a step of three of seven clocks.
- **Fix** (`clock_steps.rs`). For 10 minutes after a forward step of the median, receipts are dated with that step and expire without it. So those from before and after it both last 10 minutes.
  Heartbeat replies carry the median and its step, for a node that has started since. In a tie, a node continues the median of an older member.
- **Failed attempt.** The order of process starts does not tell the older member: two nodes can first see the same map, and then their wall clocks decide. The age of the median does.
- **Cost.** Four more fields in a heartbeat's reply. A key outlasts its 10 minutes by the time by which the median steps back, or a neighbor's trails.
- **Tests.** `forward_step_of_all_clocks_does_not_change_the_window_of_a_retry`, `wrong_clock_of_one_of_two_nodes_does_not_change_the_window_of_a_retry`,
  `retry_is_recognized_after_a_restart_beside_a_node_with_a_wrong_clock`.

## What remains

- A process that starts after a step cannot distinguish it from a downtime, after which a key must expire. The store's `Date` is a second clock, but no majority:
  a step of the node equals a downtime with a backward step of the store. Trusting it alone would make every cluster depend on one clock, so it was not built.
  The expected failure is `retry_is_recognized_after_a_clock_step_of_the_only_node`.
- Three wrong clocks can be the majority of the five in one median. Any vote fails at some number, and a larger one needs more heartbeats.
  The expected failure is `retry_is_recognized_while_three_neighboring_clocks_trail`.
