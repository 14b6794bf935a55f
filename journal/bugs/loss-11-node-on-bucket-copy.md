# A node on a copy of the bucket joined the original cluster

- **Found by** the independent test of the operator's procedures.
- **Symptom:** the node got slots of the original, which then returned stale rows and acknowledged writes into the copy. A restored cluster answered from the original.
- **Cause:** the secret and the addresses in the map were the only proof of membership, and a copy has both.
- **Fix:** each request names its sender's and its recipient's incarnation, under a signature. The recipient must find the sender in its own store: in a version of
  the map, or as the object `map/proof-<incarnation>`, which a node stores until it has joined. A rejected node finds all members silent, and takes over its own map.
- **Rejected:** a hash of `--store`, since one store can have two names.
- **Cost:** a join takes one PUT, one DELETE, and one GET by each member that the node contacts before it; up to two more storage round trips in all.
- **Test:** `node_on_a_copy_of_the_store_forms_a_cluster_of_its_own`.

## Nodes of older releases

- **Found by** the independent test of the operator's procedures.
- **Symptom:** a new node on a copy joined an original of 0.2.0, and a 0.2.0 node on a copy joined a new original under format version 2. Half of the acknowledged writes went into the copy.
- **Cause:** an older release neither stores a proof nor checks one.
- **Fix:** the new node raises the epoch of its own map by 16, and requires the older one to report that epoch. Until then it withholds the secret from such members, and admits no such joiner.
- **Failed:** a step of one epoch. In one of four runs against 0.1.0 the node on the copy passed, probably because the original made an edit of its own meanwhile.
- **Cost:** one more swap of the map for each join between releases.
- **Open:** below format version 3, a 0.2.0 node on a copy can still query the original, and join through its 0.2.0 members. Its requests do not name their sender,
  so they equal those of a real member.
- **Tests:** `edits_of_an_older_original_do_not_admit_a_node_on_a_copy`, `joiner_of_an_older_release_is_admitted_only_if_it_uses_the_store`. The expected failure is `older_node_on_a_copy_cannot_query_the_original`.

## Two challenges at once

- **Found by** the independent review of this fix, and the independent test of membership, in 8 of 8 runs.
- **Symptom:** a new node on a copy joined an original of 0.2.0 whose upgrade began within 10 s. Strong queries on the original then missed acknowledged writes.
- **Cause:** both challengers raised their maps to the same epoch, so the member's report satisfied both.
- **Fix:** the new node sets one member's format version to 0 in its own map, and asks the older members to set it back to 2. Only a member on its store can do that.
  On another store, the request changes nothing.
- **Rejected:** a random step, which has few values below the 64 epochs that expire a join. A takeover request as the edit: its clearing delays a real takeover by 10 s,
  and a new member may clear it first, which proves nothing about the older ones.
- **Cost:** two swaps instead of one. After a failed challenge, `/admin/status` can show version 0 for that member until the next challenge or its restart.
- **Open:** 0.1.0 lacks that edit, so its members still get the challenge by epochs. So do older joiners, which edit no map. A joiner on a copy
  passes only if a new member of the copy runs such a challenge at the same time; that was not reproduced.
- **Tests:** `upgrade_of_an_older_original_does_not_admit_a_node_on_a_copy`. The expected failure is `upgrade_from_format_version_1_does_not_admit_a_node_on_a_copy`.

## Why no new node can stop a join through a 0.2.0 member

A 0.2.0 member admits anyone who presents the secret and answers its probe. It then swaps the map itself. No new node takes part, and the cluster need not have one.

| A new node could | But |
|---|---|
| Change the secret | 0.2.0 takes a map with another secret for another cluster's, and stops serving. A later copy would also hold the new secret. |
| Write a map that refuses joins | 0.2.0 refuses only a retired incarnation, which is not known in advance, or a format version that it cannot read itself. |
| Challenge and evict each older node that appears | The node has its slots from the join on, and submits its join again every 0.5 s. That shortens the harm, but does not prevent it. |

The defect ends with the last 0.2.0 member. The expected failure is `older_node_on_a_copy_cannot_join_through_an_older_member`.
