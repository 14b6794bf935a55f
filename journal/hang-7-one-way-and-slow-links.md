# A node with slow links, or without outbound connections, took no forwarded write

- **Found by** the independent check of request histories.
- **Symptom:** its namespaces refused writes through all other nodes, while it stayed a ready member.
- **Cause:** a forwarded write needs a probe and a confirmation in the opposite direction, each within 500 ms. Heartbeats accept 1 s, and test one direction.
- **Fix:** a late reply starts a check of that link, and the timeouts of its requests grow by the measured round trip. A check measures twice, so that a pause does not count.
  A node that hears a peer throughout a failed check, and reaches less than half of its successors, reports itself as cut off and is evicted.
  "It reaches no majority" was rejected as that signal, since it also holds for every survivor of a large loss.
- **Cost:** one or two heartbeats a second on a slow link. A cut-off node is evicted about 4 s later than a dead one.
- **Test:** `slow_links_fail_no_write_and_evict_nobody`, `node_that_cannot_connect_to_its_peers_is_evicted_until_it_can`.
