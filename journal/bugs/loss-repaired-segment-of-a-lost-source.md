# A segment that `verify --repair` had put back was collected again

**Found by.** The independent test of the operator's tools.

**Symptom.** One of three buckets was lost, with a source's head and segments. The repair made its branch readable. The next purge or sweep of the source deleted the branch's segment.

**Cause.** The source had lost its markers too, so it looked like a new name, and no scan for lost checkpoints started.

**Fix.** `verify --repair` puts each branch on the [holder lists](../holder-list.md) of its origins, before it copies anything. A first idea was to list only the branch whose object is repaired.
But a second branch then finds the object intact, and stays unknown.

**Test.** `repaired_segment_outlasts_the_sweep_of_its_lost_source`.
