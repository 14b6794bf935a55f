# Dead pooled connections failed requests for minutes

**Found by.** The independent test of storage and disks.

**Symptom.** After a firewall lost its state, every write and cold query failed on a ready node.

**Cause.** Each retry took the next of up to 768 dead connections.

**Fix.** A request that ends unanswered after 0.9 s discards the idle and spare connections of its pool.

**Cost.** A slow store gets new handshakes, at most every 5 s.

**Tests.** `request_succeeds_after_all_pooled_connections_have_died`.

## Connections to peers

**Found by.** The independent check of request histories: forwarded queries hung for 20 s, and forwarded writes failed, while probes succeeded on new connections.

**Fix.** If a membership message on a new connection overtakes one on an established connection, both pools close their idle connections to that peer.
So does a forwarded request whose packet is still unacknowledged after four retransmissions; it fails at that point. That rule needs a packet filter, and has no test.

**Tests.** `loss_of_all_established_connections_costs_two_heartbeats`, `lost_connection_of_a_heartbeat_closes_the_idle_forwarding_connections`.
