# known-31: the loss of large packets on all links was ignored

- **Found by** the expected failure `writes_resume_if_all_links_of_three_nodes_lose_large_packets`.
- **Symptom.** Large forwarded requests failed indefinitely, while all nodes stayed ready.
- **Cause.** A connection check ignores a fault that all links share, so that an outage of name resolution evicts nobody. Only a cluster of two also tested a large message on an established connection, which tells the two faults apart.
- **First fix.** Every cluster does. The fault counts if the large message fails, a small one then succeeds, and the node is not congested. The rules for broken links then apply, so one node remains, as in a complete partition.
- **Its cost** was found by the independent test of deploys, with real packet loss between five nodes. Four were evicted over 24 to 42 s, and 4% to 10% of the small writes failed, which had worked before.
- **Second fix.** Before it counts the fault, a node replaces its peer connections with ones whose segments have at most 1,024 bytes. The handshake applies that to the replies too.
  In one run of that test, large writes resumed after 9 s, and no small request failed. The first fix remains for losses that small packets do not avoid, and then takes 20 to 60 s.
- **Cost.** The node keeps the small packets until it restarts. Each check of a failing link makes one more test.
- **Tests.** That expected failure and its variants with 4, 5 and 12 nodes, whose simulated links lose whole messages. `small_packets_apply_to_the_replies_too` covers the connections. No test in CI drops real packets, which needs root.
