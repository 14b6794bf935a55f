# A source's head recorded its branch index seconds after the acknowledgement

- **Found by** a review of the known issues. A test confirmed it.
- **Symptom.** The node failed right after a branch operation. Until the next sweep, the [loss of the reference and the index](lost-reference-and-branch-index.md) went unnoticed.
- **Cause.** The record began with another read of the head, and for a shard with a delay of 5 s.
- **Fix.** It starts at once, and so shares the third round trip if the source's owner has the head cached and is idle. The owner completes it even if the requesting node fails.
- **Tried.** The record before the branch's swap: 320 ms instead of 240 in `branch_takes_three_round_trips_and_shares_objects_and_cached_blocks`.
  Waiting for it after the swap would do the same to a cold or busy source. An id that is recorded before it is stored would make each failed operation look like a loss.
- **Cost.** Each new shard can take a swap of the source's head, instead of one for a burst of them.
- **Test.** `index_is_recorded_if_the_node_fails_right_after_the_branch_operation`.
- **What remains.** With a cold or busy source, the record follows the acknowledgement by about a round trip. Format version 2 has no field for it, and 0.2.0 would ignore one.
