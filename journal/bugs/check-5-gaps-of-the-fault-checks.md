# The fault checks left promises out

**Found by** the review of the journal and the commit history.

**Symptom.** `node-loss` printed failover times and passed whatever they were. It did not time queries in an outage, and its record had
no pins, listings or replicas. The simulation never changed a schema.

**Fix.** A run of three or more nodes fails on a failed query, on one above 750 ms, or if writes resume after more than 5 s. A strong
query must end within a lease in an outage. The rounds have pinned reads and listings. The simulation's writes change indexes, and every
rebuild must end.

**Not done.** The recorded namespaces get replicas only with `experiments/eager-replicas.patch`. The simulation has replicas in most runs.

**Wrong guess.** The first version repeated a pinned read with its `Idempotency-Key`, and reported the newer answer as a violation. Only writes have keys now.

**Tests.** `each_failover_limit_fails_a_run_of_three_nodes`, `rejects_a_strong_query_that_fails_late_in_an_outage`,
`rejects_a_stale_pin_and_a_wrong_listing`.
