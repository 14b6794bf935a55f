# known-30: a slow store suspended failure detection

- **Found by** the expected failure `node_with_an_expiring_lease_replaces_dead_members`.
- **Symptom.** With a storage latency of 1.6 s, a node never replaced dead members.
- **Cause.** A lease lasts 2 s from the sending of a read, so above 1.5 s it expires before each next response. Each expiry counted as an outage, which suspends suspicion for 2 s and restarts the 6 s of a takeover.
- **Fix.** An expired lease counts as an outage only if no read has succeeded for 1 s, or if the node has a local delay. The second condition keeps the old rule under congestion, where the store is not the cause.
- **Tests.** That test. `only_dead_members_are_replaced_while_all_leases_expire_between_polls` checks that no live member is evicted; it also passed before the fix.
- **What remains.** Above 2 s no read gives a lease, so the store counts as unreachable.
