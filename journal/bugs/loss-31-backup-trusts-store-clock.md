# The backup omitted a write after an error of the store's clock

**Found by** the independent tests of outside services and of the operator's tools.

**Symptom.** With a bucket whose clock was 30 s behind, or after a correction by ten minutes, a restarted owner never copied its last writes.
`coldtier backup` succeeded, and named a time in the future.

**Cause.** Listings selected heads by their time of modification, and a watermark never fell.

**Fix.** Listings compare ETags with an index of the copied heads, and watermarks start anew after a backward step. [The design](../backup-clock.md)
has the options and the costs.

**Test.** `next_owner_copies_a_head_whose_time_of_modification_is_old` and the other tests of `backup/clock.rs`.
