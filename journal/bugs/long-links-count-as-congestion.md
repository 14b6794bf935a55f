# Long links counted as congestion

- **Found by** the independent check of request histories.
- **Symptom.** With a round trip of 120 ms between nodes, two of five that could not write to the store blocked their namespaces for 47 to 52 s. Release 0.4.0 took 9 s.
- **Cause.** A node was [congested](../congested-membership.md) from a round trip of 100 ms on, whatever its cause. A congested coordinator removes one answering member in 30 s.
- **Fix.** A queue on a node's link also delays its polls of the map. While the fastest recent poll is within 100 ms of its fastest ever and its timers are on time, only the variation of a round trip counts as congestion. The whole round trip still extends the timeouts.
- **Rejected.** The shortest round trip of the last minutes as the base would take those minutes to follow a link that becomes slow, and would then follow a lasting overload too.
- **Test.** `long_round_trips_do_not_delay_the_eviction_of_nodes_that_cannot_write`.
