# A new node misjudged the time of a commit from before its start

**Found by** the simulation, as `ReplayedWrite` in seeds 32031 and 58615 of commit `fc5da10`.

**Symptom.** A write waits in its entry node, and a proxy hides that its client has left. A newer write commits, and the namespace moves twice,
the second time to a node that has just started. That node applied the older write.

**Cause.** An owner converts the head's time of its last write with the clock offsets of the former owners that it knows.
The new node knew only its direct predecessor, whose clock was 2 to 4 s ahead and which had committed nothing. So the newer write seemed to precede the older one's arrival.

**Partial fix.** The time before a node's first routing map counts as one more tenure with an unknown owner, like a map version that it has skipped.

**Limit.** That tenure ends at the first map, and assumes no more lag than a known peer has. Adding the lease period or the 10 s of an unmeasured clock would
refuse slow writes in ordinary deploys, so neither was built. A node that knows no tenure of the slot still uses its own clock.

**Tests.** Both seeds pass with the fix, but a seed is another run after a code change, so the fix has no lasting test.
`new_node_does_not_judge_an_earlier_commit_by_its_predecessors_clock` was written as one. With a drained predecessor, it passed even without the fix.
With a killed one, it fails even with the fix, and is an expected failure. An unconfirmed guess is that the new node's monotonic clock starts
after the write's arrival, so that the arrival time saturates at zero. A host that has just booted would do the same.
