# Large patch loses extended deadline

- **Found by** the independent test of request histories. The review of its fix found the starvation.
- **Symptom.** A patch that took over 10 s got a 503 if another write added an attribute meanwhile.
- **Cause.** A schema change makes the patch start again, but `commit_with_backpressure` had extended the deadline only in a clone of the options.
- **Fix.** The write's position keeps the deadline. With only that, each further attribute restarted the build, without end. So during the second build,
  a write that changes the schema counts as overlapping.
- **Cost.** Such a write waits, and can get a 429.
- **Tests.** `slow_complete_patch_commits_after_a_new_attribute`, `new_attributes_do_not_starve_a_slow_complete_patch`.
