# One broken link blocked writes, an eviction or a join

- **Found by** the independent check of request histories, and the independent review of this journal.
- **Symptom:** writes between two nodes failed for as long as their link did. If one was the coordinator, it could lack a majority to evict a dead node, or refuse a joiner.
- **Cause:** every message went directly to its recipient, and one broken link rightly evicts nobody.
- **Fix:** the check of a link also tries four other members as relays. All requests to that peer then take the route that answered first: probes, reports, confirmations and forwarded requests.
- **Cost:** a relayed request has one more hop. Up to five heartbeats a second go to a peer that does not answer.
- **Test:** `writes_pass_around_a_broken_link`, `dead_node_is_evicted_despite_a_broken_link_of_the_coordinator`, `node_joins_although_one_member_cannot_reach_it`.

## Nodes without a common neighbor

- **Found by** the independent check of request histories.
- **Symptom:** in a chain A-B-C-D, all four stayed ready members, but A could not forward writes to D.
- **Cause:** a relay sent only on its direct link.
- **Fix:** a relay uses its own route. A signed header lists the nodes that a request has left, so outdated routes form no loop.
- **Test:** `writes_pass_between_nodes_without_a_common_neighbor`.
- **Open:** a node tries only its four successors as relays. In a cluster of more than five, it can therefore miss the only path.
  `writes_pass_between_two_groups_with_one_link` is the expected failure.
- **Not tried:** a search by every relay. Each dead node would start one on all members, just when they must evict it.
