# Large stale writes deadlocked on the memory of parsed bodies

- **Found by** the independent test of the write order's fixes. [One of them](schema-changes-commit-one-per-swap.md) exposed it.
- **Symptom.** Three upserts of 28 MB to the same rows followed a new attribute and two slow swaps. Two got a 429 after 12 s, in four of four trials. 0.2.0 commits all in 2.7 s.
- **Cause.** Stale writes return together, and race for the 48 MiB of parsed bodies. A serial write held its part while it waited for an earlier write, which waited for that memory.
- **Fix.** A write waits for its turn before it is parsed again. If its group still finds it blocked, it releases the memory and waits again.
- **Failed attempt.** The first wait alone. A deletion made an earlier write stale a second time, with the same deadlock.
- **Cost.** A blocked serial write is parsed once more.
- **What remains.** A serial write keeps its memory after backpressure or a prebuilt patch, so that its rows are not built again. No test has produced a deadlock from that, nor did six trials of overlapping 28 MB patches between new attributes and slow swaps.
- **Test.** `stale_writes_leave_their_memory_to_earlier_ones`.
