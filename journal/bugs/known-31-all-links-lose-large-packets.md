# known-31: the loss of large packets on all links was ignored

- **Found by** the expected failure `writes_resume_if_all_links_of_three_nodes_lose_large_packets`.
- **Symptom.** Large forwarded requests failed indefinitely, while all nodes stayed ready.
- **Cause.** A connection check ignores a fault that all links share, so that an outage of name resolution evicts nobody. Only a cluster of two also tested a large message on an established connection, which tells the two faults apart.
- **Fix.** Every cluster does. The fault counts if the large message fails, a small one then succeeds, and the node is not congested. The rules for broken links then apply.
- **Cost.** As in a complete partition, one node remains until the links work. Three to five nodes get there within 40 s, and twelve took longer, since a takeover keeps the members that answer small messages.
- **Not built.** A lower `TCP_MAXSEG` on peer connections would keep all nodes if the cause is a wrong MTU. `net.ipv4.tcp_mtu_probing=1` does the same in the kernel.
- **Tests.** That test, and its variants with 4, 5 and 12 nodes.
