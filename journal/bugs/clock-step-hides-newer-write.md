# A clock step during a failover hid a newer write

- **Found by** the independent test of the fixes of order and retries.
- **Symptom.** An owner was cut off from its peers, and a write whose client's close was hidden waited in its entry node. The owner committed a newer write.
  The successor's clock stepped 5 s forward, and it applied the older write.
- **Cause.** The successor converts the head's time with a measured offset of the two wall clocks. A step of either clock between the commit,
  the measurement and the conversion invalidates that offset.
- **Fix** (`clocks.rs`). The lag of a peer includes the forward steps of both clocks, which the monotonic clock shows.
- **Cost.** For 2 minutes after a forward step, a write that waits for a move can get a 429 if its namespace was written within the length of the step.
- **Tests.** `clock_step_of_the_successor_does_not_hide_a_newer_write` and `clock_step_of_the_owner_after_its_commit_does_not_hide_that_write`.

## A backward step of an isolated owner

- **Cause.** The owner stepped back before its commit, and no peer could measure that.
- **Fix** (`clock_steps.rs`). A node compares its wall clock with its monotonic one at each heartbeat and commit. For 135 s after a backward step,
  in which a peer may trust an earlier offset, it dates writes and deletion markers by its former clock.
- **Cost.** For those two times, the step happens 135 s later. So a namespace whose last write falls into them settles later by the length of the step,
  like one that was written just before it. The times of deleted rows and replaced segments follow the step at once.
- **Test.** `backward_clock_step_of_an_isolated_owner_does_not_hide_a_newer_write`.
