# Partial patch repeats never end

- **Found by** the independent test of request histories.
- **Symptom.** `rows_remaining` stays true if over 50,000 rows still match after a partial patch.
- **Cause.** `limit_rows` selected the same 50,000 matches each time, although they already had the values.
- **Fix.** Above the limit, or above 256 MiB of matches, a partial patch first removes the matches that it would not change. Indexes find them if all its attributes are filterable scalars.
  Otherwise it reads batches of rows until one has a row that changes. Reading on to 50,000 changed rows was rejected, since that has no bound in time for large rows.
  That search ends after 30% of the write's time, and the node remembers the unchanged rows of its last 64 such patches, so that a repeat continues it.
- **Cost.** Without such indexes, a repeat may patch no row and still report `rows_remaining`. The skipped rows are not counted as patched.
- **Tests.** `repeats_of_a_partial_patch_end_although_its_filter_matches_the_patched_rows`, `repeats_of_a_partial_patch_continue_a_slow_search_for_changed_rows`,
  `tests/faults/partial_patch_repeats_never_end.py`.
