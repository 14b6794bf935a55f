# A query got a 429 after the throttling had ended

- **Found by** the simulation, with `NoRecovery`: a node refused its first read, 1 s after the repair of a throttled store.
- **Cause.** The node still had a queue of requests from the fault. After a throttled lease read, a success widens the bucket's window by only a third of a request.
- **Not fixed.** A node cannot tell the end of throttling from a pause in it. A faster window takes requests from the leases of all nodes, and a longer queue delays the refusals under lasting throttling.
  The check of the simulation is unchanged, so a rare seed fails it.
- **Test.** `query_is_not_refused_one_second_after_throttling` is an expected failure.
