# Dead pooled connections failed requests for minutes

**Found by.** The independent test of storage and disks.

**Symptom.** After a firewall lost its state, every write and cold query failed on a ready node.

**Cause.** Each retry took the next of up to 768 dead connections.

**Fix.** A request that ends unanswered after 0.9 s discards the idle and spare connections of its pool.

**Cost.** A slow store gets new handshakes, at most every 5 s.

**Tests.** `request_succeeds_after_all_pooled_connections_have_died`.
