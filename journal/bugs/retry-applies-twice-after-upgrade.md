# A retry applied twice after an upgrade

- **Found by** the independent test of the core under faults.
- **Symptom.** A 0.2.0 node applied a write, and a newer one. 15 s later, the first one's retry reached an upgraded node and undid the newer one.
- **Cause.** A commit removed the expired receipts of that release before it derived the request history from them. In format version 2, the derived gap
  was also only in memory, so the next move lost it.
- **Fix** (`receipt.rs`). Before version 3, the receipt of a write without a key has a tag and the age of the gap in the unused half of its request hash.
  A head without a history has a gap up to its last write, unless that write has the tag. A separate receipt for the gap was rejected, since it would displace a key.
- **Cost.** A keyed receipt does not show its release. So before version 3, an unapplied retry without a key also gets `unknown_outcome` after a move or a cache loss,
  if the last write was keyed and is younger than 120 s times the retry count.
- **Fix, for a deletion.** After 150 s or a purge, a tombstone of 0.2.0 has no time at all. A write to such a head lists it, and starts the history with a gap up to its time of modification.
  That costs one request, and an unapplied retry can get `unknown_outcome` for 120 s after the tombstone's last swap.
- **What remains.** A gap counts only for that time, or for a [stated timeout](retry-with-long-timeout-applies-twice.md), so an SDK with a longer unstated one can still apply twice.
- **Tests.** `retry_of_an_untracked_write_stays_ambiguous_across_moves`, `retry_after_three_minutes_does_not_undo_an_untracked_deletion`, `listed_time_of_a_tombstone_decides_whether_a_retry_is_ambiguous`.
  `retry_with_an_unstated_timeout_does_not_repeat_an_untracked_write` is an expected failure.
