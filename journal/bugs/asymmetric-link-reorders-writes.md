# A link that was slow in one direction reordered writes

- **Found by** the independent test of the cluster.
- **Symptom.** Bytes to the owner took 600 ms, and its replies none. A client's close was lost, and its write overwrote one that it had sent 200 ms later.
- **Cause.** The offset of the owner's clock is the midpoint of a round trip, so the older write seemed 300 ms younger. It followed the newer one without a probe of its client.
- **Fix** (`commit/order.rs`). A forwarder states the largest error of its estimate. From 25 ms on, the write probes its client before its commit.
  So does each write that it may wrongly precede, which covers slow replies.
- **Rejected.** The earliest possible arrival puts a newer write before an older one, and refuses concurrent writes on a symmetric slow link.
- **Cost.** One more round trip to the forwarder and its client for such writes, if the nodes are 50 ms apart.
- **What remains.** A proxy acknowledges the probe, so there the error adds to the [400 ms](loss-8-abandoned-write.md). No exchange of messages can tell an asymmetry from a clock offset.
- **Tests.** `write_probes_its_client_if_it_or_an_earlier_one_has_an_uncertain_arrival`. `asymmetric_link_does_not_add_to_the_tolerance_on_an_open_connection` is an expected failure.
