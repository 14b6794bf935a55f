# An abandoned write overwrote a newer one

- **Found by** the history check on seven machines, which then exempted it, and again by the review of the journal and the manual.
- **Symptom.** A client timed out behind a cut link or a proxy, and wrote again. Its first write committed later and replaced the
  acknowledged row.
- **Cause.** The only evidence that a client had left was its close, and writes committed in the order in which their preparation ended.
- **Fix, for a write that the cluster holds** (`commit/order.rs`). The owner orders writes by their arrival at the first node's kernel. A
  forwarder sends the write's age, and the owner adds the transit time. Both use the owner's clock, whose offset each reply to a membership message
  bounds (`clocks.rs`). A write waits for earlier ones that overlap it, by ids, filter values or schema (`commit/footprint.rs`). After three quarters of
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
  behind one that is not parsed yet. New 429s after faults. 16 MiB of memory. One more probe for a reordered write. The probe needs Linux.
- **Further gaps, now closed.**
  - A forwarded write got its position only after its body. It now has it from its headers on.
  - Each refusal restarted the time from which a new owner checks a write, so a second move hid a newer write. A former owner now vouches only up to its own last write.
  - A failed owner's trailing clock made its last write look old. The new owner [converts that time](former-owner-clock-offset.md).
  - A write that follows an overlapping later one, or precedes its owner's tenure, probes its client again while later writes wait. This needs no clock.
- **What remains.** Each case needs a lost close, and a probe that proves nothing: a proxy acknowledges it, or the forwarder cannot be asked, because it runs 0.2.0.
  - A proxy may hold a request before any node sees it, and deliver it after its client has left. That connection is byte for byte one of a
    client that sends the write only then, which must commit, so no node can tell them apart. A forwarder of 0.2.0 states no age, and so acts like such a proxy.
  - A write may follow one that arrived up to 400 ms later. The owner sees the reordering, but not whether the client has left. Forwarding
    reorders ordinary concurrent writes in the same way, so a refusal would fail them. A lower tolerance only moves the boundary.
  - An owner of 0.2.0 checks no order, and does not tell its successor which rows it wrote. Refusing what it returns after any newer commit was tried.
    In two rolling upgrades, it refused 1 of 158 disjoint batches of 12 MB, against 0 of 173 without it, and none of 1,553 batches of 1.2 MB.
    An upgrade must fail no request, and an SDK's retry would get [`unknown_outcome`](unapplied-retry-after-upgrade.md). Such an owner would also still reorder the writes that it commits itself.
  - The tolerance grows with an [asymmetric link](asymmetric-link-reorders-writes.md), and with [three trailing clocks](former-owner-clock-offset.md).
- **Tests.** `write_order.rs` and `abandoned_writes.rs`. The expected failures are `write_that_a_proxy_delivers_late_does_not_overwrite_a_newer_one`,
  `briefly_delayed_write_on_an_open_connection_does_not_follow_a_newer_one`, `delayed_write_from_a_forwarder_of_release_0_2_does_not_follow_a_newer_one`
  and `former_owner_of_release_0_2_does_not_pass_on_an_overtaken_write`.
