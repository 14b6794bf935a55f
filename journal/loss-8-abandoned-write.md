# An abandoned write overwrote a newer one

- **Found by** the history check on seven machines, which then exempted it, and again by the review of the journal and the manual.
- **Symptom.** A client timed out behind a cut link or a proxy, and wrote again. Its first write committed later and replaced the
  acknowledged row.
- **Cause.** The only evidence that a client had left was its close, and writes committed in the order in which their preparation ended.
- **Fix, for a write that the cluster holds** (`commit/order.rs`). The owner orders writes by their arrival at the first node's kernel. A
  forwarder sends the write's age, and the owner adds the transit time, for which it asks the forwarder's clock if the wall clocks differ by over
  200 ms. A write waits for earlier ones that overlap it, by ids, filter values or schema (`commit/footprint.rs`). After three quarters of
  its timeout it overtakes them, and they get a 429. For the next 120 s it gets the 429 instead, so the retry of a bulk write commits. A write that
  reaches the owner behind an overlapping one that arrived over 400 ms later gets a 429 too. A new owner does not know the rows of its predecessor's
  writes, so it refuses a write that was already searching for an owner when the last of them committed.
- **Fix, for a request that arrives late** (`socket/client_probe.rs`). If a write may have been retransmitted, the node sends the first two bytes of
  the response, above TLS, and waits for their TCP acknowledgement. One byte would cost Linux's delayed acknowledgement, 42 ms. With two
  segments, the median time outside the handler stayed at 3 ms on loopback.
- **Gaps in the first version.** A temporary check of the arrival order in the simulation failed 5 of 1,200 seeds. A former owner returned a delayed write to its
  forwarder without checking it against the writes that it had applied. It does now. With small clock offsets, 7 of 4,000 seeds still failed. In one, a keyed repeat lost its receipt
  and kept its empty footprint, which is fixed. In five, the arrivals were under 0.7 s apart, probably within the error of clocks that run 10% apart, and one probably had two moves. The check is not kept.
- **Rejected.** Refusing every overtaken write fails ordinary concurrency. Ordering all writes makes a file save wait for a bulk upload.
  `100 Continue` as the probe is an error for some clients.
- **Cost.** One round trip for a write that follows 200 ms without a response on its connection. Waits behind overlapping writes, and up to 2 s
  behind one that is not parsed yet. New 429s after faults. 16 MiB of memory. One peer message for each forwarded write while clocks differ. The probe needs Linux.
- **What remains.** A proxy may hold a request before any node sees it, and deliver it after its client has left. That connection is byte for byte one of a
  client that sends the write only then, which must commit, so no node can tell them apart. Without a close, a write is also still concurrent with one that arrives within
  400 ms of it, or while the owner receives its large body from a forwarder. Across a failover, the time of the last commit comes from the previous owner's
  wall clock, so an offset widens that interval, and a second move in a row can lose it.
- **Tests.** `write_order.rs` and `late_write_across_a_cut_link_is_not_applied`. `write_that_a_proxy_delivers_late_does_not_overwrite_a_newer_one` is expected to fail.
