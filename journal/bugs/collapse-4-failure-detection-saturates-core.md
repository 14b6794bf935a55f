# Failure detection kept a shared core saturated

- **Found by** the independent test of limits, after 1,000 processes on 26 cores had not stayed up (known-22).
- **Symptom.** After a pause of 3 s, 48 nearly idle nodes on one core refused all writes until the end of the run.
- **Cause.** Each reply later than 100 ms started a link check with relays, and each probe made three attempts. None of that slowed down when the node itself was late. In virtual time, 12 such nodes sent 9,835 membership messages in 10 s, instead of 1,920.
- **Fix.** [A node's own delay](../local-delay.md) extends those timeouts, and a node whose ticks are late sends fewer heartbeats.
- **Cost.** While all nodes are slow, a real failure is detected later: by three times their delay, and at most 6 s.
- **Tests.** `shared_delay.rs` of the server, and `short_pause_of_many_nodes_blocks_writes_indefinitely.py`.
