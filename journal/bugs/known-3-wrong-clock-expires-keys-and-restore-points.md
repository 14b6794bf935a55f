# A wrong wall clock expired a key, or a new restore point

**Found by** the review of the tests for format version 4 (the key), and the independent test of the core (the restore point).

**Symptom.** A keyed repeat applied twice after a move to a node whose clock led by 11 minutes. A node with a lead of 25 h removed a restore point that was seconds old, as did a right one after a deletion under such a lag.

**Cause.** One process dated them, and another expired them, each by its own wall clock.

**Fix.** The `Date` of each lease response bounds the store's time, at no request. A receipt is dated and expired by the wall clock, clamped to those bounds.
A restore point expires only when both clocks agree, and its date is at most 15 minutes behind the store's. With right wall clocks that date is unchanged, since `as_of` compares it with them.

**Rejected.** Keeping keys for the first 10 minutes of each ownership term: after a restart, yesterday's key would acknowledge today's write. Dating a receipt by the later clock and expiring it
by the earlier: a constant offset would lengthen every window. Correcting the whole runtime's clock: a wrong store would then erase data early.

**Cost.** Two nodes with wrong clocks can still differ by 2 s and a round trip. A store without `Date` gives no protection.

**Tests.** `key_outlasts_a_move_to_a_node_whose_clock_leads`, which was an expected failure, and `wrong_clock_does_not_remove_a_new_restore_point`. The simulated store of both now has a clock.
