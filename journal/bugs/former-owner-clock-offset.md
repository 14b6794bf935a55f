# A former owner's clock hid a write, or failed one

- **Found by** the simulation, with `ReplayedWrite` in three of about 16,000 seeds, and by the independent test of deploys with clock offsets.
- **Symptom.** After a takeover, a write that had waited for it overwrote a newer one. With one clock 2 s behind, a deploy refused writes that overlapped no other.
- **Cause.** A new owner converted the time of the head with the largest lag of any peer. That was too little for a predecessor that it had never reached, and too much for all others.
- **Fix** (`former_owners.rs`). A node remembers the owners that each slot had in the last 120 s. It converts the time with the signed offset of each, limited by the end of that tenure.
  For an unmeasured clock it assumes a lag of 10 s.
- **Cost.** After a failover from an unmeasured owner, a write that waited over 400 ms gets a 429 if its namespace was written up to 10 s before it arrived.
- **Tests.** `unmeasured_clock_lag_does_not_hide_a_newer_write_of_a_failed_owner`, `clock_offset_does_not_fail_a_write_that_waits_for_a_handover`.

## An unmeasured lag above 10 s

- **Fix.** An owner whose clock trails the [median](clock-step-expires-receipts.md) by over 10 s dates its receipts by that median, so the head already shows its lag.
  The successor adds it to the 10 s, and also the lead of its own clock over the median.
- **What remains.** If two of the four members that the owner observes trail with it, the head looks like one that was written earlier by right clocks.
  Only refusing every write that waits for a failover from an unmeasured owner would cover that.
- **Tests.** `unmeasured_clock_lag_above_10_seconds_does_not_hide_a_newer_write`, `leading_clock_of_the_successor_does_not_add_to_an_unmeasured_lag`.
  `unmeasured_lag_of_three_neighboring_clocks_does_not_hide_a_newer_write` is an expected failure.
