# Each restore decoded its record without a reservation

**Found by** the independent test of tenants.

**Symptom.** 900 concurrent restores of one namespace took a node to 2 GiB.

**Cause.** The writes of a namespace share one reservation for its head, but each restore holds its own record until its commit.

**Fix.** A restore first reserves at least 3 MiB of the memory of commits. It keeps that across its attempts.

**Cost.** About 30 restores of one namespace run at once, and one that waits 3 s gets a 429. Of 200 concurrent ones, 71 succeeded, against 54 before, in one run each.

**Wrong guess.** That the 429s of the first test came from this reservation. Restores commit one at a time, and the queue of commits refused most of them before too.

**Tests.** `concurrent_restores_read_a_bounded_number_of_records`, `concurrent_restores_exceed_memory_bound.py`.
