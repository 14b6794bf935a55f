# A node with slow links, or without outbound connections, took no forwarded write

- **Found by** the independent check of request histories.
- **Symptom:** its namespaces refused writes through all other nodes, while it stayed a ready member.
- **Cause:** a forwarded write needs a probe and a confirmation in the opposite direction, each within 500 ms. Heartbeats accept 1 s, and test one direction.
- **Fix:** a late reply starts a check of that link, and the timeouts of its requests grow by the measured round trip. A check measures twice, so that a pause does not count.
  A node that hears a peer throughout a failed check, and reaches less than half of its successors, reports itself as cut off and is evicted.
  "It reaches no majority" was rejected as that signal, since it also holds for every survivor of a large loss.
- **Cost:** one or two heartbeats a second on a slow link. A cut-off node is evicted about 4 s later than a dead one.
- **Test:** `slow_links_fail_no_write_and_evict_nobody`, `node_that_cannot_connect_to_its_peers_is_evicted_until_it_can`.

## Only new connections fail, or only large packets

- **Found by** the independent review of this fix, and the independent check of request histories.
- **Symptom:** heartbeats continued on their established connections and in small packets, so the node stayed a member while every forwarded write failed.
- **Fix:** a forwarded request that fails, or takes over 1 s, starts a check with messages of 10 KiB on new connections. If three of them fail while other new connections of this node
  succeed, in either direction, it closes its connections to that peer and observes it. The rules for a broken link then relay or evict.
- **Rejected:** a maximum age of connections. A failure of name resolution on all nodes would then evict all but one.
- **Failed:** at first, an evicted node of 20 rejoined on an established connection, over and over. It now closes them all.
- **Cost:** one heartbeat and one connection in 5 s for each peer with late responses, and a timer for each forwarded request.
- **Tests:** `node_whose_new_connections_fail_is_evicted_until_they_succeed`, `writes_pass_around_a_link_that_refuses_new_connections`, `failure_of_all_new_connections_evicts_nobody`,
  `loss_of_large_packets_is_treated_as_the_loss_of_all`.

## Two nodes

- **Found by** the independent review of this fix.
- **Symptom:** if one of two nodes accepted no connections, the other reported itself as cut off and was evicted.
- **Cause:** one broken direction fits either fault. But only the node that cannot reach its peer is known to accept connections, and so to be able to serve clients.
- **Fix:** that node is evicted only if it cannot connect to its own address either. Otherwise its peer leaves.
- **Test:** `one_of_two_nodes_that_accepts_no_connection_is_the_one_that_leaves`.
