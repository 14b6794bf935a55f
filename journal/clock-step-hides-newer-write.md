# A clock step during a failover hid a newer write

- **Found by** the independent test of the fixes of order and retries.
- **Symptom.** An owner was cut off from its peers, and a write whose client's close was hidden waited in its entry node. The owner committed a newer write.
  The successor's clock stepped 5 s forward, and it applied the older write.
- **Cause.** The successor converts the head's time with a measured offset of the two wall clocks. A step of either clock between the commit,
  the measurement and the conversion invalidates that offset.
- **Fix** (`clocks.rs`). The lag of a peer includes the forward steps of both clocks, which the monotonic clock shows.
- **Cost.** For 2 minutes after a forward step, a write that waits for a move can get a 429 if its namespace was written within the length of the step.
- **What remains.** An isolated owner can step back before its commit, and no peer can measure that. The owner would have to date its commits by its former clock
  for the 2 minutes in which a peer trusts an offset. That was not tried: the same time schedules compaction and erasure, which a corrected clock would keep postponing.
- **Tests.** `clock_step_of_the_successor_does_not_hide_a_newer_write` and `clock_step_of_the_owner_after_its_commit_does_not_hide_that_write`.
  `backward_clock_step_of_an_isolated_owner_does_not_hide_a_newer_write` is an expected failure.
