# Review of the tests that the speed work changed

A model that wrote none of the changes compared the tests, the simulation's checker, the fault scripts and the mutation patches of `92a7a718` with those of `bda1437c`.
It did so by reading, and ran no test. No existing seed, fault script or cost budget changed. Two test names are gone, and both are below.

## Weaker

| Check | What was lost | How to restore it |
|---|---|---|
| `hanging_bucket_does_not_delay_the_sweep_of_another` | Every orphan outside the hanging bucket had to go within 65 s. Now two must stay until the outage ends, since their holder lists are in that bucket. The [fix](bugs/bucket-rollback-loses-branch.md) intends this, but the name promises more | Not without undoing the fix. Document the delay |
| `branch_keeps_its_segment_after_the_loss_of_both_its_records`, an expected failure, is deleted | Its successors roll back one bucket of two or three, and must pass. The loss of both records still loses the branch, and no test shows that. It is outside the assumptions | Keep the expected failure beside them |
| `connect_is_repeated_before_the_kernel_retransmits_unless_many_are_slow` | Its 1,256 attempts tested the limit of the process. Now the test supplies that budget, so it says nothing about those of the connectors | Use the runtime's budget, or count a connector's attempts |

## Weaker than they look

| Check | Gap |
|---|---|
| The scripts of the cold node, slow connections and cold scans left `KNOWN_ISSUE_SCRIPTS` | With a debug build, as in CI, their failure is still an expected one. That of slow connections [last failed two of three runs](bugs/slow-connections-shrink-window.md), and was not run after the correction |
| `write_key_reads_rows_through_filter.py` is in `FIXED_SCRIPTS` | It asks for ids, so its first request gets a 403 and its bisection of counts never runs. `response_to_a_key_without_read_does_not_depend_on_its_filters` covers the counts, and the remaining leak has an expected failure |
| `bucket_rollback_keeps_branch.py`, new | It is in no list of scripts, so CI never runs it |
| `concurrent_restores_read_a_bounded_number_of_records`, new | It required all 200 restores to succeed, then the first 32, and now the first 16. The bound on requests stayed. [Most were refused before the fix too](bugs/crash-21-restores-decode-unreserved-records.md) |
| `recall_holds_with_short_codes`, new | A draft's case of `top_k` 1 was removed after a recall of 0.933, against a limit of 0.95. Its author reports the same recall without short codes. No expected failure shows it |
| `starved_machines_lose_at_most_a_tenth_of_the_members`, new | It requires the killed node's eviction only 15 s after the starvation. The node can stay a member during it, which has no expected failure |
| `link_overload_meets_targets.py`, new | It judges no latency of the first 10 s. Only one case is listed, as an expected failure that may also pass |
| `scans_block_no_query_or_write_of_another_tenant`, new | It sends no write |
| The six `overload-*` patches, new | They apply, but only switches at run time were seen to fail the tests |
| Simulation | Its checker sees only the restore points in a head. Only the engine's tests check those in [pages](restore-point-pages.md) |

## Justified by a change of behavior

| Change | Behavior |
|---|---|
| `only_two_replicas_reload_after_a_cache_loss_until_the_load_requires_more` is split. With its workload, all replicas must now reload. Its assertions moved to a namespace above a lowered `awaited_load_bytes_max` | [Small namespaces keep their replicas](cold-replicas.md). Neither test reaches the limit on the bytes that those load together |
| `neither_a_paused_owner_nor_a_poll_recreates_a_deleted_copy` expects the first result's version instead of a 400. The destination must still be absent | [That 400 was a bug](bugs/known-18-late-poll-reports-second-attempt.md) |
| Two tests expect 301 restore points instead of 257 and 34. Version 4 keeps its 257, and both versions the head's bound of 48 KiB | Pages remove the limit on restore points, and with it that on their bytes |
| The simulation finds a holder list in the next bucket. A list at the wrong key is still an unused object | The list's new key |
| The reference distances of `cold_reads` divide by the query's norm | They were wrong for queries that are not unit vectors |

## As strict, or stricter

| Change | Verdict |
|---|---|
| Five expected failures must pass: two of the backup's erasure, over 256 deletions, the keyed purge and the late poll | Stricter, with the same steps. Version 4 has a new one for the deletions |
| `result_of_a_copy_outlasts_the_deletion_of_its_destination` | Stricter: it must pass, after further writes, deletions and 50 minutes |
| 14 scripts moved to `FIXED_SCRIPTS` | Stricter: they are unchanged and must pass. Twelve depend on timing |
| Partitioned queries, long tasks, the disk's backlog, `verify --repair` | Stricter: assertions were only added |
| The cluster's environment has shared links and cores, and selects a bucket by a slot's low byte | As strict: the limits are off by default, and one or two buckets get the same keys |
| The engine's store reports its router's buckets, and the model store has a rate for each connection | As strict: existing tests get the same values |
| `sweep-no-generation-swap`, `sweep-stale-references` | As strict: they make the same mistakes. Every patch applies, and none was run |
| Tests of placement, transports, congestion and the abandoned purge | Adapted to new signatures or moved helpers, with the same values |

Every new test asserts something.

## Since the review

The expected failure for the loss of both records is back, and `bucket_rollback_keeps_branch.py` is among the fixed scripts.
The quick simulation runs 400 seeds instead of 300. With the changed schedules, the first 300 had no violation, but only 10 stability checks, and the test requires 11.
The rolling upgrade from 0.3.0 failed once in CI, while all jobs saturated the cores: one write got the 429 of known-52. Both rolling upgrades now run, unchanged, after the other jobs. That bug stays open. A [later review](review-of-relaxed-checks.md) covers both changes.
