# A node deleted the segment of a swap that conflicted with itself

- **Found by** the independent test of the core under faults, with a proxy that emulates the 409 of S3.
- **Symptom.** A proxy repeats a slow PUT of a head, and the repeats get 409s while the original is in progress. The node deleted the new segment, the original applied, and all rows were unreadable.
- **Cause.** Six 409s counted as proof that the swap had not applied. [An earlier fix](loss-15-applied-swap-answered-503.md) had left them out, since they are ordinary in races for the routing map.
- **Fix.** After a 409, the swap of a head is in doubt until the head shows its outcome, even if a later attempt fails differently. After a refusal such as a 403, the objects are left to the sweep.
- **Cost.** A write that gets 409s until its deadline ends in `unknown_outcome`, instead of an earlier `unavailable`.
- **Tests.** `swap_that_conflicts_with_itself_is_acknowledged_and_keeps_its_segment`, `swap_whose_repeat_is_refused_keeps_its_segment`.
