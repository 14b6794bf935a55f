# Partial faults blocked writes while 0.2.0 members remained

- **Found by** the independent test of the fixes to membership, with both releases as processes.
- **Symptom:** an upgraded node that could not PUT to the bucket of the map stayed a member. Writes also stayed blocked across a broken link whose only relay ran 0.2.0,
  and if two of three nodes accepted no connections.
- **Cause:** a 0.2.0 coordinator evicts no member that answers, and the node [requested its removal](bucket-fault-during-an-upgrade.md) only for another bucket.
  A 0.2.0 node also relays nothing, and clears a takeover without a test of the opposite direction.
- **Fix:** while the map has an older member, the test of buckets covers that of the map. A node whose writes fail submits its changes to any other voter before itself.
- **Failed:** without the second part, a node that was first in the map tried to store its own removal.
- **Rejected:** a request for removal without the comparison. At the end of a shared outage, the coordinator would commit those of all upgraded nodes.
- **Open:** the faults of links, and a write fault of a 0.2.0 node or of the first upgraded one. They need code on the 0.2.0 nodes.
- **Tests:** `node_that_alone_cannot_write_to_the_bucket_of_the_map_leaves_during_an_upgrade`, `shared_fault_of_the_bucket_of_the_map_evicts_nobody_during_an_upgrade`.
  The expected failure is `writes_resume_if_only_an_older_node_could_relay_them`.
