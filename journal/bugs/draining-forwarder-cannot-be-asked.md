# A draining forwarder could not be asked

- **Found by** a review of the order of writes.
- **Symptom.** Once a draining node had closed its port, a reordered write through it committed without a probe of its client, and a large patch got no longer deadline.
- **Cause.** The owner's requests need a connection to the forwarder. It took their failure for a confirmation.
- **Fix** (`routing/write/request_polling.rs`). A draining forwarder polls the owner for them. A write whose forwarder does not answer returns to it.
- **Cost.** One open request for each write that takes over 200 ms on a draining node.
- **Tests.** `reordered_write_of_a_draining_forwarder_commits_only_after_a_probe`, `draining_forwarder_with_a_closed_port_waits_for_a_large_patch`.
  The fault of `forwarder_waits_for_a_large_patch` had not delayed its upload, so the patch took 0.4 s. The test now asserts its 20 s.
