# Late heartbeats opened connections faster than a proxy accepted them

- **Found by** repeated runs of the scripts for partitions, whose proxies need 20 to 100 ms of CPU time for each connection.
- **Symptom:** a cluster of five failed to form, or to recover after an outage. The proxies had a standing backlog of about 260 connections, and got about 50 new ones a second.
- **Cause:** every heartbeat, probe, report and link check without an idle connection opened one, and closed it unanswered after 6 s. The later the replies, the more such messages.
- **Wrong guess:** that keeping the connection of an abandoned message for 5 s suffices. It bounds neither the rate nor the number of new ones.
- **Fix:** membership messages have a pool of their own. A message that its sender repeats waits 50 ms for a busy connection. While a connection to that peer awaits its first
  response, it opens another only after 60 ms, doubled for each such connection of the node, up to 1 s. The confirmations of writes are exempt, since they are not repeated.
  Relayed messages use separate connections, and a relay answers them within 2 s. A connect that the kernel has not completed does not count, so packet loss is handled as before.
- **Rejected:** a limit inside the connector of hyper's pool, which completes a started connect although its request has found another connection. HTTP/2, which older releases lack.
- **Result:** the six scripts for partitions held in all of 36 runs, half of them controls, on a machine that was busy with builds. Without the wait of 50 ms, the backlog peaked at 48 connections.
- **Cost:** if a proxy has discarded the bytes of its connections, a link recovers up to 1 s later.
- **Tests:** `slow_acceptor_catches_up_with_the_heartbeats_of_five_nodes`, and the others of `control_pool_tests.rs`.
