# After a backward clock step, a deploy refused disjoint writes

- **Found by** the independent test of [the fix for an isolated owner's step](clock-step-hides-newer-write.md), which caused it.
- **Symptom.** Three clocks stepped back by 60 s, and the nodes restarted in turn. 15 of 7,844 writes got a 429 as overtaken. With the fix, none of 7,630 did.
- **Cause.** An owner dated its heads by its former clock, and its successor converted them with the offset of the new one.
- **Fix** (`clocks.rs`, `former_owners.rs`). A status states the least lead of its sender's commit times. The successor subtracts it if the tenure ended within 7 s of that status.
- **What remains.** A write that waits over 400 ms for a move can still get that 429 in the last 14 of the 135 s, after several steps, if only its forwarder has measured the former owner,
  or if it reaches the successor after the tenure's start. So it can on a tombstone, whose time may be a receipt's and then has no lead.
- **Test.** `measured_backward_clock_step_refuses_a_waiting_write_only_after_a_newer_one`.
