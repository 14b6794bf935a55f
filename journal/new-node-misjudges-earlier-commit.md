# A new node misjudged the time of a commit from before its start

**Found by** the simulation, as `ReplayedWrite` in seeds 32031 and 58615 of commit `fc5da10`.

**Symptom.** A write waits in its entry node, and a proxy hides that its client has left. A newer write commits, and the namespace moves twice,
the second time to a node that has just started. That node applied the older write.

**Cause.** An owner converts the head's time of its last write with the clock offsets of the former owners that it knows.
The new node knew only its direct predecessor, whose clock was 2 to 4 s ahead and which had committed nothing. So the newer write seemed to precede the older one's arrival.

**Fix.** The time before a node's first routing map counts as one more tenure with an unknown owner, like a map version that it has skipped.

**Limit.** That tenure ends at the first map, and assumes no more lag than a known peer has. Adding the lease period or the 10 s of an unmeasured clock would
refuse slow writes in ordinary deploys, so neither was built. A node that knows no tenure of the slot still uses its own clock.
The remainder is a known issue without a test: in the test cluster, the clock of a new node always trails the others.

**Test.** `new_node_does_not_judge_an_earlier_commit_by_its_predecessors_clock`. Its first version drained the predecessor and passed without the fix,
since an owner that is already active also considers its own clock.
