# The simulation took the 500 of a repeated poll for a refusal

**Found by** seed 15829 of the simulation at `780cfd1e`.

**How it showed.** `RefusedWriteApplied`: a write committed after its poll had got `unknown_outcome`. Every later read of the head was corrupted, so the last repeat got a 500.

**Cause.** The [strict rule for repeated polls](../simulation-workloads.md#repeated-polls) permitted an error only after the receipt's window. But the manual says that a write with a 500 may have been applied.

**Fix.** A repeated poll may get a 500, as before that rule. The 500 of a first attempt still counts as a refusal, which is stricter than the manual.
