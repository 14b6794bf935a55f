# A node with less CPU time than its capacity refused nothing

- **Found by** the independent test of limits.
- **Symptom.** Twelve nodes used 60% of one core. After a pause of 5 s, no query got a 429, most reached their timeout, and that did not end.
- **Cause.** A read moved from the executor to the bounded queue only if the node had *consumed* a third of its declared capacity. A starved node consumes little.
- **Fix.** While reads arrive, a timer of 20 ms runs on the request threads. If it is over 50 ms late, the node counts as busy for 2 s.
- **A consequence that needed a fix too.** A starved owner offers the reads that it refuses to its cold successor. Once all nodes refused, half of the queries took that path. An entry node whose own timer is late now returns the 429.
- **Gain by itself.** With [the local delay](../local-delay.md) but without the timer, 20% of the queries were in time from 30 s after the pause. With both, all were from 15 s after it.
  With the entry node's rule too, all were from 5 s after it, though one node was demoted and a later period of 5 s had 11% refusals. Each is one run.
- **Cost.** At most 50 timers a second on a node that has reads.
- **Tests.** `node_that_gets_less_than_its_capacity_refuses_the_excess` and `short_pause_saturates_shared_core_indefinitely.py`.
