# known-50: a shared storage fault evicted a node that already was a suspect

- **Found by** [the simulation](open-findings-of-the-simulation.md#a-shared-fault-evicts-one-node-seed-7441).
- **Symptom.** Three of five nodes lost the routing map together, and one of them was evicted after 2 s.
- **Cause.** Their leases expire up to one poll apart. The second that a report takes usually covers that, but a node whose writes had failed was reported already. The coordinator then counted one expired lease, which is no shared fault.
- **Fix.** It also counts the leases that expire within one poll.
- **Cost.** If polls take over 1 s on several nodes, one that really lacks storage is evicted after 10 s instead of 2. That was so already if the coordinator was among them.
- **Test.** `earlier_suspect_is_not_evicted_when_most_nodes_lose_the_store`. One of its 24 seeds fails without the fix. The simulation's seed no longer replays.
