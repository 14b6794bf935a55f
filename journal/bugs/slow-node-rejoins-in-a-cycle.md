# A node with a store latency of 1.8 s joined and was evicted in a cycle

- **Found by** the independent test of [the fix for a slow store](slow-store-counts-as-outage.md).
- **Symptom.** About every 15 s, writes through the healthy nodes got a 503.
- **Cause.** Since that fix, such a node gets leases, but each expires before the next poll is answered. It joined during a lease, and was evicted between two.
- **Fix.** An evicted node rejoins only with a lease that outlasts the poll interval.
- **Cost.** It also stays outside while the store takes over 1.5 s for all nodes, [unless no member is healthy](evicted-node-leaves-slow-cluster-empty.md).
- **Test.** `evicted_node_does_not_rejoin_while_its_lease_expires_between_polls`.
