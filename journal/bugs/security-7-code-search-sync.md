# `code-search` uploaded files from outside the checkout

**Found by** the independent test of clients.

**Symptom.** After a tracked directory became a link, its target's files were uploaded. Also, submodules were skipped, a sync
failed for good once over 100,000 files had vanished, a name that is not UTF-8 always counted as changed, and `--path
'*.tsx'` found nothing in `app/[id]`.

**Cause.** Only the last component of a path was tested for a link. Git lists a submodule as one entry. All deleted paths
went into one filter. The escaped name was opened. Only a path that existed whole was escaped.

**Fix.** Every component is tested, submodules are listed recursively, deletions go in batches, the name is unescaped, and
the existing part of a path is escaped.

**Test.** `test_sync_has_submodules_and_any_name_but_nothing_behind_a_link`,
`test_sync_deletes_more_files_than_one_filter_lists` and `test_path_starts_at_the_working_directory`.
