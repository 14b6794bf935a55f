# A small or hidden error of an arrival time reordered writes

- **Found by** the independent test of [the fix for asymmetric links](asymmetric-link-reorders-writes.md).
- **Symptom.** A client's close was lost, and its write overwrote a newer one: after a clock step of 280 ms on a link of 300 ms each way, and after a cancellation within 10 ms on a link of 44 ms.
  With packet loss and clock rates 8% apart, 24 of 38,265 trials lost a write.
- **Cause.** The uncertainty came from the intersection of all readings, which drift or a step invalidates. Below 25 ms it was ignored.
- **Fix** (`commit/order/ambiguity.rs`). A forwarder also states the error that its latest reading allows, plus drift. A write probes its client if an overlapping one that precedes it
  may have arrived after its own earliest arrival, or after its last probe. A request has only three probes, so an owner sends its first 25 ms after the arrival, and another after 400 ms.
- **Rejected.** Using the latest reading for the existing uncertainty would make a loaded cluster probe its disjoint writes too.
- **Cost.** Concurrent writes of one row through several nodes probe their clients. In one run of debug builds on a loaded machine, the p50 rose from 182 to 188 ms with 6 clients,
  and from 338 to 434 ms with 48. With 300, the p99 rose from 1.4 to 3.1 s, at an equal rate of commits.
- **What remains.** That load still lost a write in 1 of 14,364 trials. Both writes entered at one node, 30 ms apart, and the cause was not traced.
  By the code, a step below 100 ms is also missed until the next reading.
- **Tests.** `clock_step_within_the_delay_of_a_link_does_not_reorder_an_abandoned_write`, `queued_write_probes_its_client_after_an_overlapping_one_that_may_be_newer`.
