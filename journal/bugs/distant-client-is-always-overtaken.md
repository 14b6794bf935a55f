# A distant client was always overtaken

- **Found by** a review of the order of writes.
- **Symptom.** If a client's round trip exceeded 400 ms and another client kept writing the same rows, each of its writes got a 429.
- **Cause.** A write got its position only after its client had acknowledged the probe, so newer writes could not wait for it.
- **Fix.** After 250 ms without that acknowledgement, the node routes the write, and its owner probes the client while newer writes wait.
  If that probe takes over 2 s, the write returns to its entry node, which waits for the first acknowledgement and sends it again.
- **Rejected.** Dating the write from the acknowledgement would let a delayed one overwrite a newer write.
- **Cost.** Such a client waits 250 ms longer. Below format version 3 nothing changes, since an owner of 0.2.0 sends no probe.
- **Test.** `overlapping_writes_do_not_starve_a_client_with_a_long_round_trip`.
