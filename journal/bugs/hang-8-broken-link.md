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

## Groups with few links between them

- **Found by** the independent review of this fix.
- **Symptom:** in a cluster of more than five nodes, ready nodes on two sides of a partition could not forward writes to each other.
- **Cause:** a node tried only its four successors as relays, and a relay without a route did not look for one.
- **Fix:** a check also tries four relays of the node's other routes. After 4 s of failed checks between two members, it becomes a search: it adds 16 random members,
  and each relay without a route starts a search of its own. A dead node has been evicted by then. Each relay lowers a depth of 8, so searches do not sustain each other.
- **Cost:** a node starts at most four searches a second. With two groups of 20 and one link, a node sent about 210 membership messages a second in the first 25 s.
  A node that is evicted before its route is found can join and be evicted again: in that run the map had 79 versions until all 40 were members.
- **Tests:** `writes_pass_between_two_groups_with_one_link`, `writes_pass_through_a_chain_of_groups_with_single_links`.
