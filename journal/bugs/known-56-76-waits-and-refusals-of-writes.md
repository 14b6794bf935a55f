# A refusal and two waits of writes that remain

Each keeps its expected failure. The options were assessed from the code and its tests, and none was built.

## known-56: a started write gets a 429 after 7 s without memory

A patch learns its memory from the rows that it matches, so it can be admitted only after its start. Under an overload, some such write must then fail or outlast its deadline.
`started_patch_is_never_refused` and `concurrent_patches_wait_for_memory_and_leave_room_for_small_ones` run the same ten patches, of which four fit. No node can pass both.

| Option | Why not |
|---|---|
| Wait until the deadline | The client gets a 503 about 2.5 s later, or an unknown outcome, instead of a 429 that is safe to retry |
| Reserve the largest size at admission | Every patch of one row would queue behind bulk writes |

## known-76: a disjoint write waits 2 s for an earlier one

A write may pass an earlier one only if their rows differ, and those of an unparsed body are unknown. After the 2 s it passes, and the earlier write is refused if they overlap.
So a shorter wait only turns that wait into refusals of ordinary writes.

| Case | Option | Why not |
|---|---|---|
| A pipelined write that is still in its socket (`disjoint_write_does_not_wait_for_a_pipeline`) | Read it ahead | Its client may not have sent it yet. No node knows those rows |
| A queued body above 32 MiB (`disjoint_write_does_not_wait_for_a_queued_body_above_32_mib`) | Parse it early with [deferred rows](../deferred-rows.md) | That needs its decompressed text, for whose memory it is queued. A streaming parser would be a third one |
| The same, uncompressed | Raise the limit | Its hashes take up to 64 MiB outside the budgets, beside a write that is near the bound. Parsing 250 MB also takes over 2 s |
