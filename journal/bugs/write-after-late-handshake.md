# The first write of a connection could be late without a probe

- **Found by** the independent history check, from the code, and then shown with packet filters on one node.
- **Symptom.** A client's link was cut for 0.6 s after its SYN. The client gave up, its FIN was lost, and it wrote again on another connection.
  The retransmitted request overwrote the acknowledged row in 10 of 10 trials, and in none if the cut began after the handshake.
  The client's kernel had `tcp_retrans_collapse=0`; otherwise it retransmits a small request together with its FIN, which the node sees.
- **Cause.** A node [probes](loss-8-abandoned-write.md) a request that arrives 200 ms after its last data, or after a retransmission of its own. On a new socket that time counts from
  the handshake's last acknowledgement, which was as late as the request. The SYN-ACK is retransmitted only after 1 s.
- **Fix** (`socket/client_probe.rs`). The first request of a connection adds the handshake's round trip to that time.
- **Cost.** One round trip for the first write of a connection whose round trip is 200 ms or more. Its later writes paid that already.
- **Test.** `write_after_a_late_handshake_is_not_applied`.
