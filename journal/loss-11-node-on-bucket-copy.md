# A node on a copy of the bucket joined the original cluster

- **Found by** the independent test of the operator's procedures.
- **Symptom:** the node got slots of the original, which then returned stale rows and acknowledged writes into the copy. A restored cluster answered from the original.
- **Cause:** the secret and the addresses in the map were the only proof of membership, and a copy has both.
- **Fix:** each request names its sender's and its recipient's incarnation, under a signature. The recipient must find the sender in its own store: in a version of
  the map, or as the object `map/proof-<incarnation>`, which a node stores until it has joined. A rejected node finds all members silent, and takes over its own map.
- **Rejected:** a hash of `--store`, since one store can have two names.
- **Cost:** a join takes one PUT, one DELETE, and one GET by each member that the node contacts before it; up to two more storage round trips in all.
  A cluster is protected once it has no 0.2.0 node, and against such a node on a copy once it has format version 3.
- **Test:** `node_on_a_copy_of_the_store_forms_a_cluster_of_its_own`.
