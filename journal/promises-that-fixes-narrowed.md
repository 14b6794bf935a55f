# Four fixes narrowed another promise

**Found by** the independent review of the documents against those of 0.2.0. The manual had changed with each fix, so no test failed.

| Promise of 0.2.0 | Broken since the fix of | Why it is open | Expected failure |
|---|---|---|---|
| A write ends by its deadline. | [Deploys](deploy-during-slow-commit.md), [large patches](complete-patch-never-commits.md) and [concurrent copies](concurrent-copies-miss-deadline.md) | The alternative is a 503 for a write that can succeed, which breaks another promise. | `write_is_answered_by_its_deadline_despite_a_deploy` |
| A request that has started is never refused. | [The memory of patches](crash-6-patch-memory.md) | A write learns its memory only from the rows that it matches. A longer wait ends in a 503 at the deadline. | `started_patch_is_never_refused` |
| `--handover-timeout` plus 35 s suffices for a shutdown. | [Aborted requests](drain-aborts-long-requests.md) | A node cannot pass on a client's connection, so it either waits or fails the request. | `long_request_outlasts_shutdown_time.py` |
| A warm strong query on the owner makes no storage request. | Monotonic strong reads | A swap of an earlier tenure may still apply until the head is fenced. | `second_query_after_a_restart_sends_no_storage_request`, `joining_node_answers_without_storage_after_200_ms` |

No fix was attempted. The manual states each promise as before, and the README lists the exception.
