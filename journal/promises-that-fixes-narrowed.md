# Four fixes narrowed another promise

**Found by** the independent review of the documents against those of 0.2.0. The manual had changed with each fix, so no test failed.

| Promise of 0.2.0 | Broken since the fix of | Why it is open | Expected failure |
|---|---|---|---|
| A write ends by its deadline. | [Deploys](bugs/deploy-during-slow-commit.md), [large patches](bugs/complete-patch-never-commits.md) and [concurrent copies](bugs/concurrent-copies-miss-deadline.md) | The alternative is a 503 for a write that can succeed, which breaks another promise. | `write_is_answered_by_its_deadline_despite_a_deploy`, `slow_complete_patch_is_answered_by_its_deadline`, `copy_behind_many_others_is_answered_by_its_deadline` |
| A request that has started is never refused. | [The memory of patches](bugs/crash-6-patch-memory.md) | A write learns its memory only from the rows that it matches. A longer wait ends in a 503 at the deadline. | `started_patch_is_never_refused` |
| `--handover-timeout` plus 35 s suffices for a shutdown. | [Aborted requests](bugs/drain-aborts-long-requests.md) | A node cannot pass on a client's connection, so it either waits or fails the request. | `long_request_outlasts_shutdown_time.py` |
| A warm strong query on the owner makes no storage request. | Monotonic strong reads | A swap of an earlier tenure may still apply until the head is fenced. | `second_query_after_a_restart_sends_no_storage_request`, `joining_node_answers_without_storage_after_200_ms` |

The manual states each promise as before, and the README lists the exception. A later review looked for small fixes. It rejected these from the code and its tests, and built none:

| Promise | Candidate | Why not |
|---|---|---|
| The deadline | Count the cancelled attempt, the build or the wait for a turn | `deploy_does_not_fail_a_write_that_needs_most_of_its_time`, `forwarder_waits_for_a_large_patch` and `concurrent_copies_beyond_the_bandwidth_wait_and_succeed` require success for the same workloads. A patch that needs over 10 s could never commit |
| No refusal after the start | Remove `WRITE_MEMORY_TIMEOUT` | A small write would get a 503 about 2.5 s later, or start its swap just before the deadline, with an unknown outcome |
| The shutdown time | Close the remaining connections after 35 s | That fails the same requests as SIGKILL, and also where the operator allows more time |
| No storage request | Fence at the first query | Every namespace that is read once would cost a PUT, and queries during that swap would still read the head |

The shutdown time contradicts the 60 s that a body may take, so no node can keep both promises. `deploy/kubernetes.yaml` now delays SIGKILL
beyond the longest ordinary write. A large patch [is no longer refused](bugs/large-patch-refused-after-its-start.md) once it reads rows.
