# A clock offset evicted the newest receipt

- **Found by** the independent test of the core under faults.
- **Symptom.** A namespace with 4,096 receipts moved to a node whose clock was 30 s behind. A key was forgotten after one more write, and
  its repeat overwrote that write.
- **Cause.** A full log evicted the receipt with the earliest expiry, which was then the newest.
- **Fix.** It evicts by `snapshot_version`, and the short receipts of writes without a key first. The stored list stays sorted by expiry,
  since older nodes search it that way. A monotonic time in the head was rejected: one clock in the future would extend every later key.
- **Cost.** One scan of a full log for each write, like the lookup's.
- **Tests.** `clock_offset_does_not_evict_a_newer_receipt`. The simulation missed this bug, because `DuplicateWrite` permitted a second
  commit after any eviction. It now also counts the commits since the first one, and requires the promised number.
