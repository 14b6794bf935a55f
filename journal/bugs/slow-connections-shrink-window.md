# Slow connections shrink the window on an idle link

- **Found by** the independent test of the overload fixes. It came with [the window](../link-window.md), and is in no release.
- **Symptom.** With 1 MB/s for each connection to the store and no shared limit, three cold queries a second took a median of 6 s, and 0.9 s in 0.4.0.
- **Cause.** The window took any body below 2.5 MB/s for a queue, and shrank although that sped up no body.
- **Fix.** A decrease is kept only if bodies get faster. If their pace stays within a factor of 1.2 while reads wait, it becomes the baseline, and the limit grows. A pace that is a third worse refutes the baseline, and the next one follows a backoff of 4 to 32 s. The script's median is 1.0 s.
- **Failed attempts,** in virtual time, with 30 nodes that need four times a shared link of 150 MB/s. One node cannot tell their queue from slow connections, since its own window hardly changes its bodies.

  | A baseline is adopted | Share of the link that answered queries use; slowest answer |
  |---|---|
  | Never | 1.0; 2.2 s |
  | At the least limit, unless bodies have just become faster | 0.36; 10 s. Each node took the others' queue for its baseline |
  | After three intervals of one pace, with a backoff | 0.99; 8 s |
  | After four if the pace is that of the onset, and otherwise after eight at the least limit or at half the rate | 1.0; under 3 s |

  Two intervals at the onset were too few: the queue of a shared link has a plateau just after all nodes have set their limits.
- **A later change broke it again,** in two of three runs. With a least limit of 512 KiB, one read of 1.3 MB looked like the backlog of an onset, and blocked every baseline. `slow_connections_are_not_limited_despite_long_reads_and_stalls` shows that. The script was not run again after that correction. Frequent stalls of slow connections can still delay a baseline.
- **Cost.** Slow connections are limited for about a second, in which up to 6% of 20 s of queries were refused or late. Slow connections on a full link use about three quarters of it.
- **Tests.** `slow_connections_on_an_idle_link_are_not_limited`, `queue_of_a_full_link_does_not_become_the_baseline`, and `tests/faults/slow_connections_shrink_window_on_idle_link.py`.
