# A copy of a written source started again many times

- **Found by** the independent test of the operator's procedures.
- **Symptom.** With a grace period of 2 s, a copy between buckets uploaded its base six to nine times, in 65 to 99 s instead of 11. By default, that needs a base whose copy takes over 150 s.
- **Cause.** The striped segments passed through the node in any order. A small one that waited for the base was merged and collected meanwhile, which restarts the whole copy.
- **Fix.** They are copied in ascending order of size, and the first failure skips the rest. The same copy takes 12 s.
- **Remains.** A copy still starts again if a segment is collected before its own turn ends. The first script had a grace period shorter than one request, and fails either way.
  With a grace period of 2 s and a slow destination, a copy of 20 MB that were continuously rewritten got a 503 after five attempts.
  A fix must keep the source's owner, which may be another node, from collecting the segments. None was tried.
- **Test.** `copy_reads_the_smallest_striped_segment_first`. `copy_of_a_rewritten_source_outlasts_the_grace_period` is an expected failure.
