# Fixes had no test

**Found by** the review of the journal and the commit history. The fixes came from load tests, and no test in CI covered them.

| Fix | Test |
|---|---|
| 171abdf, dropped blocks counted as loaded | `working_set_that_follows_a_cache_loss_counts_no_dropped_block_as_loaded` |
| 4dbf322, commits waited for a reloading replica | `small_commit_does_not_wait_for_replicas_that_reload_after_a_cache_loss` |
| 52197c4, refusals after throttling | `short_queue_refuses_queries_only_while_the_store_throttles` |
| 363cb86, refused reads of resident segments | `backlog_refuses_no_read_of_a_resident_object` |
| c9f98cb, a stuck latency baseline | `loaded_samples_lower_a_congested_baseline_but_do_not_raise_it` |
| 948e6d2, the staging timeout | `commit_waits_for_replicas_that_load_10_megabytes_per_second` |
| 61e511e, a NaN as a BM25 parameter | `head_with_a_nan_as_bm25_parameter_is_corrupt` |
| The coordinator's veto probe | `coordinator_that_reaches_both_sides_of_a_partition_evicts_nobody` |
| The slack of the activation delay | `later_tenure_waits_for_the_activation_delay`, which existed |
| 09553d2, the budget of large results | `only_large_results_wait_for_memory` |

Each test except the last was seen to fail in a build that disabled several of these fixes at once.

**Still without a test.** The choice of jemalloc (e5e4908) shows only under sustained load. 1107c92 has unit tests, but the mutual
evictions that it should prevent were never reproduced.
