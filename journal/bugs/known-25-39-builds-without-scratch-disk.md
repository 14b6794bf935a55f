# Without a scratch disk, merges exceeded the memory bound or never ended

- **Found by** the review of the known issues.
- **Symptom.** A rebuild of 480 MB took 846 MiB, with a bound of 768. A purge or rebuild above 4 GiB failed, and writes got 429s once the objects that could not merge reached their limit.
- **Causes.** A merge in memory could have 512 MiB of stored bytes, whatever the cache size and the compression, and several ran at once. It had at most eight outputs, because more would block writes.
- **Fix.**
  - A part has at most 64 MiB plus a fifth of the cache, and a node builds one at a time.
  - If its decompressed rows exceed twice that, the merge starts again with parts of half the size.
  - A rewrite has as many outputs as it needs.
  - Until a merge through scratch files succeeds, objects above half a part do not count against the object limit, and only settling tries to merge them.
- **Cost.** Such a namespace has an object for each 100 MiB or so, instead of each 500, so its cold queries take more requests. When the disk is back, its writes wait for the merges of those objects.
- **Still open.** It does not settle into few objects. A merge writes its rows in cluster order, so it needs random access to all of them.
  Reading the inputs once for each part of the output would take 48 passes over 6 GB. `namespace_above_twice_the_memory_limit_settles_without_scratch_files` remains an expected failure.
- **Tests.** `purge_of_a_segment_above_eight_times_the_memory_limit_succeeds_without_scratch_files`, `writes_continue_beyond_the_object_limit_without_scratch_files`,
  `rebuild_without_scratch_files_limits_its_decompressed_rows`, and `memory_bound_has_exceptions.py --failed-scratch-disk`.
