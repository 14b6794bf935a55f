# A query got a 429 after the throttling had ended

- **Found by** the simulation, with `NoRecovery`: a node refused its first read, 1 s after the repair of a throttled store.
- **Cause.** The node still had a queue of requests from the fault. After a throttled lease read, a success widens the bucket's window by only a third of a request.
  With only throttling and dropped caches as faults, a seed had 45 queued requests and a limit of 13, at 824 ms after the last 503.
- **Fixed for a short queue.** From 750 ms after the last 503, a window queues at least 96 requests. In the model of three nodes under lasting throttling, 12 settings
  from 30 to 880 requests a second had no further late refusal.
- **Failed attempts.** Lifting the limit after a pause of 500, 900 or 1,000 ms made queries under lasting throttling fail after 30 s instead of within one. 750 ms passed, but between failing values.
- **Open for a longer queue.** A node cannot tell the end of throttling from a pause in it. A faster window takes requests from the leases of all nodes, and a longer queue delays the refusals under lasting throttling.
  The check of the simulation is unchanged, so a rare seed can fail it.
- **Tests.** `short_backlog_refuses_no_query_one_second_after_throttling`. `query_is_not_refused_one_second_after_throttling` is an expected failure.
