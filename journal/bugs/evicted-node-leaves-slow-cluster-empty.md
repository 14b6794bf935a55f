# On a slow store, an evicted node did not replace stopped members

- **Found by** the independent test of [the fix for a cycle of joins](slow-node-rejoins-in-a-cycle.md).
- **Symptom.** The store answered in 1.6 s, and the last member stopped. An evicted node stayed outside the map, so every write failed until the store was fast again.
  Before that fix, it served about four of five writes.
- **Cause.** The condition on its lease withheld every kind of join, including a takeover and the join of an empty map.
- **Fix.** The condition applies only to a join through a healthy member, which could evict the node again.
- **Open,** as before that fix. After a kill of all members, each expiry of the lease restarts the takeover's delay, since the members may have lacked storage too.
  A takeover took about 35 s on a store of 1.6 s, and did not complete within 90 s on one of 1.8 s.
- **Tests.** `evicted_node_with_an_expiring_lease_joins_an_empty_map`. The expected failure is `node_with_an_expiring_lease_replaces_dead_members`.
