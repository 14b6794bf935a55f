# The owner served the head from before an unknown outcome

**Found by** the independent test of histories: after a lost PUT response and corrupt head reads, strong queries omitted the applied write indefinitely.

**Cause.** `fence_swap` gave up at any error that is not transient, and then forgot the swap while the cached head stayed confirmed.

**Fix.** It stops only when the namespace has moved, and the record ends only when the cached head reaches its sequence. Invalidating the head
instead would not do: the swap can apply after the next read. A rejected swap whose following read is corrupt also invalidates the head.

**Cost.** A head that is damaged in storage after an unknown outcome is read about once a second until it is repaired.

**Tests.** `corrupt_reads_do_not_end_the_doubt_after_an_unknown_outcome`, `previous_owner_exports_no_head_that_a_late_swap_may_replace`.
