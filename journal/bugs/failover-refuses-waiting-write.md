# A failover refused writes that followed no newer one

- **Found by** the independent test of the order of writes.
- **Symptom.** One of two nodes was killed and restarted. Of 60 sequential clients, 32 got a 429 for their next write. With 12 nodes, 4 did.
- **Cause.** A new owner [assumes a lag of 10 s](former-owner-clock-offset.md) for a clock that it has not measured. A restarted process has never measured its predecessor's.
- **Fix** (`clocks.rs`). A forwarder sends the failed owner's offset from the new owner's clock, if it has measured both. The new owner uses it unless it has its own measurement.
- **Rejected.** A process with the same address may run on another host, so it cannot assume that its predecessor had its clock.
- **What remains.** The 429 stays if no forwarder of the namespace's waiting writes has measured the failed owner. Heartbeats between all pairs would cover that, at a cost that grows with the cluster.
- **Tests.** `forwarder_that_has_measured_a_failed_owner_gets_a_refusal_only_after_a_newer_write`. `unmeasured_clock_does_not_fail_a_write_that_waits_for_a_failover` is an expected failure.
