# Large requests failed indefinitely if every link lost large packets

- **Found by** the independent test of the fixes to membership, with packet filters and an MTU of 1,500 bytes.
- **Symptom:** if the link of two nodes lost large packets in both directions, large forwarded writes failed and large forwarded responses never arrived. Both nodes stayed ready.
  With three or five nodes, one such link was relayed after about 10 s. A reported block of over 25 s did not repeat there, unless the only relay ran 0.2.0.
- **Cause:** a node closes its connections to a peer only if a test on another link succeeds. Otherwise the fault may be a shared one of name resolution.
- **Fix:** one of two nodes also sends a large heartbeat, which may use an established connection. A fault of new connections spares that one.
  With real processes and writes in both directions, one node had taken over after 22 s. With writes in one direction it takes 33 s of virtual time, since the nodes run their checks in turn.
- **Rejected:** a small message on a new connection as the test. A TLS handshake can have large packets too.
- **Open:** the same fault on all links of three or more nodes. The same rule would evict all nodes but one, and so fail the small requests that still succeed.
- **Tests:** `writes_resume_if_the_link_of_two_nodes_loses_large_packets`. The expected failure is `writes_resume_if_all_links_of_three_nodes_lose_large_packets`.
