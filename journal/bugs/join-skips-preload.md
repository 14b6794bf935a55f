# A join skipped its preload on a slow store

- **Found by** the independent review of the proofs of joiners, at about 530 ms of store latency.
- **Cause:** an owner reads a joiner's proof before it answers. The joiner waited 500 ms for the list of namespaces, and only 350 ms if its probes were unanswered too.
- **Fix:** it waits 500 ms plus three times the latency of its own proof, and does not probe.
- **Cost:** a paused owner delays a join by that time, about 0.75 s, instead of 0.35 s.
- **Test:** `joiner_preloads_although_its_proof_is_slow_to_read`.
