# A repair omitted a write that the owner copied meanwhile

**Found by** the independent test of the fixes of lost data.

**Cause.** The owner copied its cached head while the repair imported the earlier copy, whose restore points made that last for seconds. The new head diverged at once.

**Fix.** The repair reads the copy again before its swap, and starts over if it has changed. Its deadline includes the round trips of the restore points.
A copy that lands during the swap becomes [a restore point](../lost-commits.md).

**Test.** `repair_has_the_write_that_the_owner_copies_meanwhile`.
