# Merges stopped the request threads, and opens outlived their client

**Found by** the independent tests of tenants and of queries.

**Symptom.** Two percentile queries delayed every key by 2 to 3 s. A query of 32 namespaces computed for 60 s after its client had left.

**Cause.** The coordinator merged all histograms in one poll. Each open of a session was a detached task, whose binding had no check for cancellation.

**Fix.** A [large merge](../incremental-merges.md) runs on the pool, and checks for cancellation after each group. An open ends 500 ms after its attempt, and its binding after the current subquery.

**Tests.** `only_a_merge_of_many_histograms_runs_on_the_pool`, `sessions_stop_opening_within_a_second_of_a_disconnection`, `percentile_merge_blocks_other_tenants.py`.

**A wrong test.** The first one disconnected through the test cluster's transport, which never drops a handler. So it failed with the fix too.
