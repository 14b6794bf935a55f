# A new node misjudged the time of a commit from before its start

**Found by** the simulation, as `ReplayedWrite` in seeds 32031 and 58615 of commit `fc5da10`.

**Symptom.** A write waits in its entry node, and a proxy hides that its client has left. A newer write commits, and the namespace moves twice,
the second time to a node that has just started. That node applied the older write.

**Causes.**
1. An owner converts the head's time of its last write with the clock offsets of the former owners that it knows. The new node knew only its direct
   predecessor, whose clock was 2 to 4 s ahead and which had committed nothing. So the newer write seemed to precede the older one's arrival.
2. `Instant` saturated at the origin of the monotonic clock, which is the boot of the host. A write that had arrived before that seemed as young as the host.
3. The new node cannot measure an owner that left before its start, and a forwarder reported only the latest such owner. An earlier one with a trailing clock hid its commit.
4. The owner converted the head's time once, for its first write, so a later report had no effect.
5. A tenure in a skipped map version assumed no more lag than a measured peer has, although its owner may be an unmeasured one.

**Fix.** The time before a node's first map counts as one more tenure. `Instant` has a range of one year before the origin. A forwarder reports the
largest lag of the tenures that have ended while its write waited, and the owner converts the time again for a delayed write.
A skipped tenure assumes the 10 s of an unmeasured clock, unless every member is measured.

**Failed attempt.** The first fix covered cause 1 alone. It made both seeds pass, but its test failed, because of cause 2. The simulation cannot show that one: its nodes share an origin.

**Rejected.** Assuming a lag of 10 s for all time before the first map needs no report, but would refuse the slow writes that an ordinary deploy hands to a new node.

**Cost.** A write that waits through two moves can get a 429 if a clock is unmeasured or off, as it can after a failover.
The expected failure is `trailing_clock_does_not_fail_a_write_that_waits_through_two_moves`.

**Tests.** `new_node_does_not_judge_an_earlier_commit_by_its_predecessors_clock` (1, 2), `new_node_allows_for_the_trailing_clock_of_an_owner_from_before_its_start` (3, 4)
and `skipped_tenure_may_belong_to_a_member_with_an_unmeasured_clock` (5). The last is a unit test: in a cluster of 20, refusing a node's storage requests did not make it skip a version.
