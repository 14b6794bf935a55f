# An isolated node took over, and locked the majority out

- **Found by** the independent check of request histories.
- **Symptom:** after a storage outage of four connected nodes, the fifth was the only member, and the four refused writes.
- **Cause:** as the only member it had a majority, and cleared every takeover request.
- **Fix:** an evicted node whose request does not succeed finds the other waiting nodes by their proofs. If those that are isolated too, and connected to it in both directions, outnumber
  the members, it completes the takeover. The group must be larger, so the two sides do not alternate. Nodes that were never members cannot start this.
- **Cost:** one LIST, and a GET for each waiting node, with each takeover request of an evicted node.
- **Test:** `connected_majority_reverses_the_takeover_of_an_isolated_node`.

On real processes the fix at first held in only one of eight runs. The cause was a [storm of connections](heartbeat-connection-storm.md).

## A majority that has restarted

- **Found by** the independent review of this fix.
- **Symptom:** two restarted nodes of three stayed locked out after the third had taken over.
- **Cause:** only a process that had seen its own eviction could reverse a takeover.
- **Fix:** a takeover stores the empty object `map/takeover-<former member count>`. While the cluster has at most half of that count, any process may reverse it.
  The hourly sweep deletes the record of a cluster that has recovered. The simulation's garbage check permits exactly the records that are in use.
- **Rejected:** letting any larger group take over. New nodes behind a wrong firewall rule would then evict a healthy cluster.
- **Failed:** one object with the count as its content. The simulation found that this overwrites an immutable object.
- **Tests:** `restarted_majority_reverses_the_takeover_of_a_minority`, `unreachable_new_nodes_do_not_replace_a_cluster_that_has_recovered`.
