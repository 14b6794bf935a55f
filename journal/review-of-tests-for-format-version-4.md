# Review of the tests that format version 4 changed

A reviewer who wrote none of the changes compared the tests with those of `96e640d4`. Of 1,475 test names, 131 were gone, and
33 of 73 expected failures had been fixed, renamed or deleted. The review covered those names, each remaining test whose
numbers, comparisons or assertions differ, the fault scripts, the simulation's checker and `.ci/run`. Renamed tests and changes
of set-up were compared by their diffs. Except where a run is named, a verdict comes from reading.

## Weaker

| Check | What was lost | Action |
|---|---|---|
| Recall on segments of format versions 1 and 2 | Generated segments of up to 125,000 vectors, 12 distributions and both metrics became frozen ones of under 10,000 vectors, with only the cosine distance | `tests/history/test_earlier_recall.py` has 0.3.0 build 24,000 x 384 in both versions and metrics, and requires 0.95 for three query classes and four filters. It passes in 19 s. Projected codes at 125,000 x 768, and the other distributions, stay untested |
| `wall_clocks.rs` | Its keyed repeat gained a retry count and may get `unknown_outcome`. The end of the window is now shown by either repeat, not by the one without a key. `retry_is_recognized_while_three_neighboring_clocks_trail` passes with this weaker helper | The original request is back in two tests. It passes after a move to a trailing clock. After a move to a clock that leads by 11 minutes **it applies twice, which 0.3.0 prevented**. That is an expected failure and a documented assumption |
| Simulation: an error after a repeated poll | No error counted as a refusal, although 429 and `unavailable` promise that | Both count as refusals again. With that change alone, seeds 0 to 7,499 showed no new failure |
| Mutation patches | 33 of 73 no longer applied, against 8 of 68 before | All are regenerated, and compile together. They were not run again |
| The cache after a second upgrade | CI starts 0.3.0 in place of 0.1.0, whose object ids were the trigger | Left. `COLDTIER_VERSION_1_BINARY` runs the real case, and `slot_of_an_earlier_release_empties_the_cache` keeps the mechanism in CI |
| Repair of branch references | While a cluster is held at version 3, the sweep no longer restores a lost reference or index from the other | Left. Either record still protects the branch, and version 4 imports it |
| A branch that every listing omits | Two expected failures were deleted without a fix | Left: the store breaks its contract. The assumption now says that collection can delete the branch's segments. No test shows that loss |
| The history check, in the half of its namespaces that abandon polls | A write's timeout is no failure there, since each abandoned poll delays overlapping writes for 2 s | Left: that delay is a documented cost. The other half and all safety verdicts keep their rules |
| A chain of short-lived branches of version 2 | One link instead of 15 | Left: no writer of that version remains. `chain_of_over_256_*` covers chains without paths |

Seed 97562 passes with another schedule, so it proves nothing about the original failure.
`sweep_reads_the_index_of_a_branch_once_for_all_its_references` is the test of that bug.

## As strict, or stricter

| Change | Reason |
|---|---|
| Rows without vectors under version 1, replaced by a test of the refusal | It sends the same write, and requires every stored object to stay equal while the old nodes answer |
| Keyless TLS connections | The same 200 connections and 25 s, opened while the node has a map of version 2 |
| `interrupted_import_leaves_partial_row.py` | It accepts a named refusal, but now requires exactly the old or the new row. `--empty` keeps the interruption |
| `sdk_call_loses_its_response.py` | The two original proxies answer a poll with 501, so nothing commits. This one has the same writes, and drops the response that reports the commit. All four modes were run: each fails on 0.2.0 and holds now |
| `test_retries.py` | The original cases run without `respond-async`, and polled ones are added |
| Simulation: a polled write has no fence by its connection | Overlapping writes are checked with no tolerance instead. Clients without polls keep every rule |
| Simulation: a second commit of a polled write | Only if its receipt is gone or it was sent 10 s ago, and the model's contents do not change. That is the documented rule for an ambiguous retry. The 10 s were added after seed 67 failed |
| Simulation: the proxy's faults and the repeats of polls end with the fault phase | This followed two seeds that missed the recovery limit. That limit assumes that faults have ended, and is unchanged |
| Simulation: shards of a branch index, checkpoints and pages | The rule for shards is now the readers'. The others are new checks |
| Lost branch index, replaced by lost checkpoints | The same assertions on rows, with the loss of the record that now protects them |
| A purge with a damaged head of an unknown branch | It names that head instead of failing, and the rows survive |
| A 403 for a swap is an unknown outcome; an empty marker without a head is a lost head | The opposite verdicts are the fixes. The cost of the second has an expected failure |
| Receipts without a history | The refusal lasts 600 s instead of 120 s, and needs no timeout header |
| Import tests; the disk cache after a power loss; `edits_keep_the_invariants` | They expect earlier refusals, an empty cache and an exact replay |
| The history check's polled calls | They must apply at most once, and an SDK's call may not fail in a failover except by its timeout of 6 s. SDK calls were exempt before |
| `.ci/run` | Its jobs cover every test target and earlier step |

`abandoned_writes_under_random_faults.py` is new, and gained 200 ms between thread pauses before its first recorded run. Its author
measured the same losses on 0.3.0 with and without that. Without it, 30% of the newer writes get a 429.

## Obsolete

- Tests that imitate a running node of 0.1.0 or 0.2.0: store challenges, the bare secret, faults during that upgrade, and its forwarders, collectors and markers.
  Such a node can no longer share a cluster with this release, which two tests and `test_rolling_upgrade.py` check.
- Tests of the writers of versions 1 and 2, and of the schema downgrade in `import`.
- Unit tests of peer clock estimates, and of when a probe may be skipped. Both mechanisms are deleted; the cluster tests of clock steps remain.

## Later changes of the checkers

Both were reviewed from their diffs, by someone other than their author.

| Change | Verdict |
|---|---|
| The simulation permits a polled write's repeat if its own group may have displaced its receipt | Acceptable. The repeat must still change no row, and a log of two receipts makes that case reachable |
| The history check treats a confirmed call of 10 s or more like an SDK's retry | Weaker than before, but equal to the documented rule: such a repeat changes no row, and may report its own version and counts |

## Checks that were made strict

| Check | Before | Now |
|---|---|---|
| A restore, branch or query of a restore point gets `snapshot_expired` or `not_found` | Always accepted, except `not_found` for a write | The stored head must lack the point, or its record or its snapshot's acknowledgement must be later than the request |
| The record of a restore point | Never required | Stored before its head, unless the point is periodic |
| A pending marker replaces another | Accepted for any marker that is not live | Only in the head's bucket, and below the head's incarnation |

## Verdicts by file

A second reviewer, who wrote none of the changes, matched each test function of `96e640d4` with its successor by name or by common lines, and read
every difference that removes an assertion or a number. The verdicts come from reading. Paths omit `crates/coldtier-` and the test directories.
"Obsolete" means that the tested mechanism, or a running node of 0.1.0 or 0.2.0, no longer exists.

| File | Verdict |
|---|---|
| engine `branches.rs` | **Weaker** in one respect, listed above: no sweep restores a lost reference at version 3. Otherwise stricter: most cases run at versions 3 and 4, and others have moved to `branch_references.rs` and `checkpoints.rs` |
| engine `lost_branch_index.rs` | Moved to `lost_checkpoints.rs`. **Weaker**: the two rollbacks of the index have no counterpart that rolls back the source's head, which now holds the record. Only a page is rolled back. The omitted branch is listed above |
| engine `markers.rs` | Stricter: two expected failures pass. The loss of an unconfirmed head is an error at once. Those of earlier collectors are obsolete, except the omitted branch |
| engine `receipts.rs` | Stricter: two expected failures have passing successors. The tests of untracked writes are merged into `retry_is_ambiguous_for_ten_minutes_*`; those of listed times are obsolete |
| engine `write_order.rs`, `replication.rs`, `head/request_history.rs` | Equally strict: renamed. Two tests of skipped probes are obsolete |
| engine `upgrade.rs` | Equally strict, from frozen stores. The refusal at version 1 is obsolete |
| engine `erasure.rs` | Equally strict. Restore points last a sixteenth of the deadline, which is what `serve` selects. The case at version 1 is obsolete |
| engine `repeated_swaps.rs` | Stricter: an expected failure passes, also after a failover |
| engine `backup.rs` | Stricter. `backup_follows_a_restored_primary_or_reports_its_rollback` required that ten writes after a rollback replace the copy, which lost rows 1,000 to 1,999. It now requires that they stay until `overwrite_backup`, and keeps its final assertions |
| cluster `lease.rs`, `map/tests.rs`, `map_access.rs`, `tasks/membership.rs` | Moved or renamed, with the same values. `edits_keep_the_invariants` is stricter |
| cluster `clocks.rs`, `clock_steps.rs`, `former_owners.rs`; server `socket/client_probe.rs` | Obsolete |
| server `membership/partial_faults.rs` | Equally strict. The four slow links keep their assertions with a node that cannot be demoted, and run again with one that can. The cases with older members are obsolete |
| server `upgrade.rs`, `lifecycle.rs`, `snapshot_pins.rs`, `routing/peer_authentication.rs` | Equally strict at versions 3 and 4. The cases with older members are obsolete |
| server `write_order.rs`, `arrival_errors.rs`, `sdk_retries.rs`, `outage.rs`, `handover.rs` | Stricter: four expected failures pass, a slow bucket may fail no read instead of one for each node, and the join runs at ten phases. Those with a node of 0.2.0 are obsolete |
| server `wall_clocks.rs` | **Weaker**, as listed above |
| server `listener.rs`, `replicas.rs`, `pending_responses.rs`, `invalid_input.rs`, `openapi.rs`, `main_job_cost.rs` | Moved or equally strict. `6739dd23` raised the budget of a large namespace's save from 0.65 to 0.85 MB, and lowered three others |
| index `vector/tests/recall.rs` | Moved, with the same thresholds and divisor. **Weaker** for projected codes, as listed above |
| index `query/vector_recall.rs`, `query/paging.rs`, `vector/tests/scan_depth.rs` | Equally strict for new segments. **Weaker** for versions 1 and 2: besides recall, the order of equal vectors is now tested on 8,000 frozen rows instead of 27,000 generated ones |
| index `vector/tests/reads.rs` | Stricter: the partial probe passes with the default thresholds, where it was an expected failure. Its vectors are repeated to eight times their length, so short codes are no longer covered |
| index `vector/search/extents.rs` | **Weaker**: `dropped_weight_is_bounded` went with the bound, since a price now decides. `recall_holds_when_isolated_clusters_are_dropped` is unchanged |
| index `query/text_matching.rs`, `query/optional_indexes.rs` | Moved: the comparison with version 2 is in `query/earlier_versions.rs`, on frozen segments. A new test no longer gets it by itself |
| index `segment/tests/{versions,round_trip,stored_format}.rs`, `vector/tests/stored_format.rs`, `query/{patterns,cancellation}.rs` | Equally strict for new segments. Earlier versions are read from frozen fixtures instead of random ones |
| index `plan.rs`, `query/fusion/mod.rs`, `text/tests.rs`, `model/bind/full_text.rs` | Moved or equally strict. The tests of `vector/build/{temperature,calibration}.rs` are obsolete |
| storage `conformance.rs`, `upload.rs`, `s3_connections.rs`, `s3_faults.rs` | Equally strict: renamed. A 403 for a swap is now an unknown outcome |
| storage `stripes.rs`, `fetch.rs`, `loader.rs`, `cache/disk/mod.rs` | Equally strict, with the exact counts of new policies. The expected failure of a purge after a power loss has a passing successor |
| runtime `admission/tests.rs`, `panics.rs`, `connection_budget.rs`; simstore `timing.rs` | Moved, with the same values |
| `coldtier` `processes/{backups,security}.rs`, `client/*` | Equally strict. The unit tests of `columns.rs` became tests of the commands. The schema downgrade is obsolete |
| `tests/faults`, `tests/python/test_retries.py` | As listed above. `branch_shows_write_before_its_source.py` is unchanged without its new option. `rolled_back_namespace_replaces_its_backup.py` must now pass |
| simulation `checker/`, `clients.rs`, `world/` | Stricter in the three checks above, and for restores from the backup. A bucket's fault now selects requests by their routing key |
| `tests/history` | Equally strict. Only a restore with `replace` may find rows, and only an overlay's query may omit rows: exactly those that the overlay's checked rows shadow |
| `tests/history/unions.py`, after that review | Its reviewer changed the workload, not the checker: a namespace of 12,000 ids is no longer an overlay by `id`, which is a documented 400 |
| server `remote_merges.rs` | **Weaker** workload: `merges_of_a_load_run_on_several_nodes` needs 12,000 rows instead of 6,000, since a serial load now merges later. The rows were doubled after it failed. It injects no fault, and still requires merges on three peers |
| engine `compaction.rs`, `saves.rs` | Equally strict: `rows_deleted_during_a_compaction_stay_deleted` needs a lower `segment_count_max`, and still asserts that a merge is pending before it deletes. The limit of the write amplification fell from 20 to 13 |
| `slow_queries_refuse_other_namespaces.py` | Stricter: its original load must now pass, with busy processes added. The expected failure is a new, harder case |
| `recall_is_low_for_mixtures_of_few_features.py`, `verification_adds_no_round` | Stricter: both expected failures must pass, the first for eight seeds that include the original one |
| simulation `scenario.rs` | Equally strict. Its new random choices give every seed another schedule |
| `coldtier` `processes/garbage.rs`; storage `s3/connector.rs` | Stricter: without stripes, the listing that measures the stored bytes omits no segment. The test of pending connects has more of them, and two more phases |

## Later changes

A third reviewer, who wrote none of these changes, read each diff.

| Change | Verdict |
|---|---|
| `tests/history/unions.py` in `058fc984` | Acceptable. The manual refuses an overlay of over 10,000 values, so the former request was invalid. The hot namespace stays an overlay by `group`, and the checker is unchanged |
| `processes/security.rs` in `035a11aa` | Stricter for `/v1/tokens` and `/v2/query`, which now name a foreign namespace and must get a 403. `/v1/usage` may answer 200, and must not depend on the foreign namespace's existence. The test does not wait for a usage report, so that comparison can be vacuous |
| `check_pins` of `tests/history` | Changed by this reviewer: [stricter during faults](promises-and-their-checks.md#choices), and it now permits a move for load |
| `may_have_applied` of `tests/history` | Changed by this reviewer after a failure: [the 202 of a poll](promises-and-their-checks.md#findings) is an unknown outcome. Weaker than before, and equal to the manual |
| Simulation: `objects_of_a_later_generation_than_the_head_are_collected` | The expected failure was deleted with its bug. Tests in the engine's `backup.rs` and `garbage.rs` replace it, and do not depend on a seed's schedule |
| server `remote_merges.rs` | Stricter: the load of 6,000 rows is back, with four writers, beside that of 12,000 |
| Tests that encryption touched, and two mutation patches | Equally strict: a new field, or an `await` |
| `backlog_of_two_seconds_is_served_only_during_a_failover` | Same assertions. Its wait follows `FAILOVER_DURATION`, which rose from 5 to 15 s, so it no longer bounds how long a node accepts waits of 3 s |
| storage `congestion.rs`, new | **Weaker** than its first version: the burst of `burst_on_a_full_link_does_not_delay_an_older_query` may take 345 ms instead of 330, after the pacer's rate fell by 5%. The older query keeps its 300 ms. The test of a congested bucket has a higher load |
| Simulation: `probe_namespace` in `2ea392fe` | **Weaker** in one respect, and accepted. A namespace that commits nothing while another bucket is unreachable still fails at once. One that commits slowly now passes if a lone write then takes under 5 s, so a slowdown under load is not detected. Three seeds showed that load alone fails the first probe |
| server `stored_format/{log,mod}.rs` | Equally strict for earlier releases, whose heads have no restore point. The fixture of version 4 must also answer from its restore point |
| `test_rolling_upgrade.py`; `recall_is_low_for_query_without_dominant_factor.py` | New tests only. The second has the reviewer's data and threshold. |
| index `vector_search/tests/stored_format.rs`; `test_encryption.py` | Stricter: the same recall of 0.95 also applies to a routed fixture, and the searched vector has 30 copies, so that no page's checksum hides it |
| `bench run cold` | Omits the warm repeats above 2.5M rows. The cold queries and their checks are unchanged |

## Weaker checks that were restored

| Check | Now |
|---|---|
| The rollback of a branch's record | `copy_of_a_branch_outlasts_the_recovery_of_its_rolled_back_source` rolls back the source's head, and [found a loss](bugs/recovery-of-a-source-deletes-the-copy-of-its-branch.md). It needs a backup, which the earlier tests did not |
| A branch that every listing omits | `branch_that_every_listing_omits_keeps_its_segment` is an expected failure again |
| `merges_of_a_load_run_on_several_nodes` | It also runs the original 6,000 rows, from four writers instead of one. Each load has about ten remote merges |

## What the independent fault tests found

`tests/history/run_query_history.py` and `tests/faults/bulk_upserts_under_random_faults.py` found no lost write, stale read, wrong row or leak. These did fail:

| Finding | Test |
|---|---|
| A restarted node refused unions, overlays and new tokens with a 400 until it had read the map | `starting_node_refuses_valid_requests.py` |
| A token with the filter `["And", []]` read every row | server `api/tokens.rs` |
| Differences of similar rows had a recall of 0.87 | `recall_is_low_for_differences_of_similar_rows.py` |
| With calibrated probes, near copies under a correlated filter had a recall of 0.86, against 0.95 before | `recall_is_low_for_near_copies_under_correlated_filter.py` |

Both recall classes came from a search of 15 data sets and 29 classes of queries, and each fix was tuned on its test. Other such classes probably remain.

## The wait for a balanced cluster

`isolated_node_locks_out_majority.py` once failed in its set-up, at a load average of 160: five nodes behind the Python proxies were not balanced within 30 s.
Its logs were not kept; a node that is marked slow stays so for at least 20 s. `wait_until_balanced` now waits for 90 s. No limit of a checked promise changed. A [later review](review-of-relaxed-checks.md) refuted that cause, and restored the 30 s.
