# A node did not join while large packets were lost

- **Found by** the independent test of the last fixes.
- **Symptom.** While all links dropped packets above 1,400 bytes, a restarted node stayed unready. With TLS, a graceful restart did too.
- **Cause.** A join is padded, and only a member's failed forward led to [small packets](known-31-all-links-lose-large-packets.md). A coordinator without large requests also refused the joiner, since its probe is padded too.
- **Fix.** Both sides of a failed join test new connections, with large and with small packets in turn. If only the small ones pass twice, the node changes to them.
- **Rejected.** The check of a member starts from a small heartbeat on an established connection. A joiner with TLS has none, since the handshake has large packets.
  Small packets on the members' listening sockets would cover a joiner, but not the last node of a deploy, and would apply to clients too.
- **Cost.** Such a join takes 5 s longer, or 10 s if the coordinator must change too. Any other failed join opens up to six further connections in 5 s.
- **Tests.** `restarted_node_never_joins_while_large_packets_are_lost.py` and `tls_nodes_never_join_while_large_packets_are_lost.py` were broken before the fix, and need root. `membership/small_packets.rs` has the same cases in virtual time, and a join that fails for another cause.
