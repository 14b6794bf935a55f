# A failing bucket held the memory of all commits

**Found by:** The independent review of the fixes of writes.

**Symptom:** While the PUTs of one of two buckets failed, 465 of 600 writes to the other got a 429. A paused bucket did not show it, since
its writes fail early.

**Cause:** Each commit held its part of the new budget for heads until its deadline.

**Fix:** With several buckets, the fair queue counts that memory by bucket instead of by namespace, so one bucket holds at most half.

**Cost:** With two busy buckets, about 85 full heads commit at once instead of 128.

**Tests:** `commits_of_a_hanging_bucket_leave_head_memory_for_another`.
