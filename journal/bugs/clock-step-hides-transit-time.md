# A clock step hid the time that a forwarded write had spent in transit

- **Found by** the independent test of the cluster, and by a review of the uses of the wall clock.
- **Symptom.** Packet loss delayed a forwarded write by 1.4 s, and its client's close was lost. The owner acknowledged a newer write, stepped 2 s back, and applied the older one.
  A forward step of the forwarder did the same.
- **Cause.** The transit time was a difference of wall clocks, with an offset from before the step.
- **Fix** (`clocks.rs`). Both nodes use their wall clock without the steps that they have noticed. A heartbeat's reply states their sum.
- **Rejected.** The offset of two monotonic clocks may drift by 10% of the time since its measurement.
- **Tests.** `backward_clock_step_of_the_owner_does_not_hide_the_transit_time_of_a_write`, `forward_clock_step_of_the_forwarder_does_not_hide_the_transit_time_of_a_write`.
