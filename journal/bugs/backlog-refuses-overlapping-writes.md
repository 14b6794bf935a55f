# A backlog refuses some overlapping writes

**Found by** the independent comparison with 0.2.0. It is open, and the fix of `loss-8` caused it.

**Symptom.** Three nodes on a busy machine get 60 simultaneous compressed writes of 3,000 rows, three for each range of ids.
Two got the 429 "delayed behind a newer one". On a far more overloaded machine, 4 to 27 failed, some with `unknown_outcome`; the cause of those was not isolated.
0.2.0 failed none.

**Cause.** A write's position is its arrival at its entry node. The owner learns of it only when it is forwarded, and may have committed an overlapping later write by then.
Beyond 400 ms of reordering, it refuses the earlier one. That write did not apply, and an SDK repeats it.

**Options.** None was built. A longer tolerance would admit these writes, since their clients are still connected. It would equally admit
an abandoned write behind a proxy, which loses data. Announcing each write to its owner on arrival would cost every write a further request.

**Test.** `write_that_waited_in_its_entry_node_follows_an_overlapping_one`, an expected failure.
