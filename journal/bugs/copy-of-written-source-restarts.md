# A copy of a written source started again many times

- **Found by** the independent test of the operator's procedures.
- **Symptom.** With a grace period of 2 s, a copy between buckets uploaded its base six to nine times, in 65 to 99 s instead of 11. By default, that needs a base whose copy takes over 150 s.
- **Cause.** The striped segments passed through the node in any order. A small one that waited for the base was merged and collected meanwhile, which restarts the whole copy.
- **Fix.** They are copied in ascending order of size, and the first failure skips the rest. The same copy takes 12 s.
- **Second symptom.** A copy still started again if a segment was collected before its own turn ended.
  With a grace period of 2 s and a slow destination, a copy of 20 MB that were continuously rewritten got a 503 after five attempts.
- **Second fix** (`lifecycle/source_retention.rs`). Four times in a grace period, a copy sends its keys to the source's owner, which restarts the grace period of the replaced ones by a swap.
  That ends with the copy, with a deletion or a purge of the source, and at the age at which a pin ends.
- **Rejected.** A pin needs the current head, which a busy source has replaced by then, and is lost at a move. A branch reference would make a purge retain rows.
- **Cost.** One swap of the source every 30 s while a copy needs a replaced object.
- **Remains.** An owner of 0.2.0 does not know the message. A grace period shorter than a swap cannot be restarted in time.
- **Tests.** `copy_reads_the_smallest_striped_segment_first`, `copy_of_a_rewritten_source_outlasts_the_grace_period`,
  `owner_of_a_rewritten_source_retains_a_segment_until_its_copy_ends`, `purge_deletes_a_segment_that_a_copy_retains`.
