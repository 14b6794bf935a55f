# An evicted 0.2.0 node stayed ready for reads

- **Found by** the independent test of the operator's procedures.
- **Symptom:** the eviction of the last old node switched the format. That node then failed its requests, but `/readyz/reads` stayed 200.
- **Cause:** its peers rejected its unsigned heartbeats. Without a map and without a healthy peer, it assumed a storage outage of all nodes.
- **Fix:** under format version 3 the secret alone still authenticates a heartbeat, and nothing else.
- **Limit:** the old node knows only the processes of its last map. Once most of those that it observes have restarted, it makes the same assumption.
- **Test:** `secret_alone_authenticates_only_a_heartbeat_under_format_version_3`.
