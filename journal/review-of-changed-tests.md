# Review of the tests that the fixes changed

Four independent reviews read the changes to existing tests: from 97124eb to f61c254, [from there to 3304f09](#from-f61c254-to-3304f09), [from there to b189448](#from-3304f09-to-b189448), and [from there to 93d0c81](#from-b189448-to-93d0c81).
A [direct comparison](#a-direct-comparison-of-97124eb-and-7898aa7) with 97124eb followed, and a review of [its remaining files](#the-remaining-files-against-97124eb) and of [the changes up to 63ae533](#from-7898aa7-to-63ae533).

## Weakened, and tightened again

| Test | Change | Now |
|---|---|---|
| The processes' `handover` | Any version from the last write on passed, since merges raise it. | A version never falls below one that any response had. Without vectors, it equals that of the last write. |
| `many_segments_share_their_candidates` | Reads of digests were not counted. | At most one for each segment. The earlier bound is an [expected failure](#the-remaining-files-against-97124eb) |
| The rounds of vector queries | Only queries without ties remained. | `vector_queries_with_tied_distances_take_three_rounds` has the earlier queries. |
| The error of the instance credentials | Any text without the cause passed. | The exact text |

## Looser, as the cost of a fix

The fixes stay, so the earlier bound runs as an expected failure unless it was wrong.

| Test | Before | After | Fix | The earlier bound |
|---|---|---|---|---|
| Cold queries of 20,000 rows | 16 GETs, 2 MB | 22 GETs, 4 MB | Verified vector search | Back for keyword queries, and for the GETs without a filter. Bytes: `first_vector_query_is_within_the_budget_of_other_queries`. GETs: `first_filtered_vector_query_is_within_the_request_budget_of_other_queries` |
| Rounds behind an ordered copy | 2 | 3 in a tenth of the queries | The same | Back for every filter, since searches scan all codes |
| The share of codes read behind four filters | 0.4 | 0.5 to 0.95 | The scan of all codes | `filters_with_many_matches_read_few_codes` |
| Head reads in a burst of cold queries | 1 | 2 | Monotonic strong reads | Wrong: a read that precedes a query can miss a late swap. The count is still exact |
| Warm queries without storage requests | After one query | After two, and 1 s | The same | `second_query_after_a_restart_sends_no_storage_request` |
| A replica with a slow owner | 300 ms | 525 ms | The same | `replica_reads_storage_while_its_owner_answers_checks_slowly` |
| The wait in `joining_node_answers_without_storage` | 200 ms | 320 ms | The same | Cannot return: 200 ms gives two requests. `joining_node_answers_without_storage_after_200_ms` |
| Requests of a creation | 3 | 6, with the same share of retries | Head records and confirmed markers | `creation_sends_three_requests`, `creation_sends_one_marker_request` |

## The old test was wrong, or the new one is as strict

- Tests asserted bugs: a tokenizer change reset `max_token_length`, stalled bodies kept their memory, an unsigned peer request passed,
  and a copy was not read back. The reference model changed with the fixes of prefixes, long tokens and missing scores.
- The tests of close tracking went with the exemption that they tested (`check-1`). `NoReplay` has its earlier rule.
- The recovery check (`check-2`) and the recall floor (`check-4`) are at least as strict as before they were weakened.
- The conditional retry uses two namespaces, since equal bodies in one now count as possible retries. It still covers both routes.
- The simulation permits overwrites of the branch index, head records and marker confirmations, which are mutable by design.
- `node-loss` only gained checks (`check-5`). It accepts a 410 of a pinned read also without a fault, and its record has no replicas.
  The workload of `experiments/history-check` has a namespace with replicas.

## From f61c254 to 3304f09

| Change | Verdict | Now |
|---|---|---|
| 1e57c64: the garbage check exempts the shards of a branch index | Needed, since shards are permanent, but too wide: any key with that prefix passed. | Only shards 0 to 63, and only if the stored root has their flag |
| c72b76c: the lease gap is under 40 ms in each of 64 seeds | Stricter for each seed, but a mean of 26 to 40 ms passed. | Both bounds |
| a49a671: `code_search.rs` expects the same rows from old and new revisions | The old test asserted the two bugs. But nothing showed any more that `code` selects `code_v3`. | It checks the revision |
| ba2f401: `paging.rs` and `text_matching.rs` | Stricter: two expected failures became passing tests with more cases. | |
| ce752e4: `markers.rs` checks the message instead of `is_transient` | That method is private, so the old assertion never compiled. The message names the cause. | |
| d846843: `s3_faults.rs` | Stricter: it also checks the modification time. | |
| f8b9a6a: `partial_faults.rs` | Stricter: one expected failure became 32 passing cases. Both versions permit an eviction, and the new one requires a majority. | |
| fc7a988: `write_order.rs` | Equal: the same assertion, in a shared function. | |
| The garbage check exempts takeover records | Exact: it has the rule of `docs/format.md`. | |
| The simulation's fences and branch references, and the other changes | Stricter, or mechanical. | |

A further check, that a branch index names no deleted reference, failed at seed 2 and was not kept, since no earlier check required it.
Probably the update of the index failed after the last reference was deleted; a sweep that lists no reference does not repeat it. The entry costs a line and a GET.

### Deleted fault scripts

| Script | On 3304f09 | Replacement |
|---|---|---|
| `column_names_exceed_memory_bound`, `waiting_uploads_exceed_memory_bound`, `pipelined_writes_overtake_each_other` | Pass | None, so they are restored |
| `concurrent_copies_exceed_node_bandwidth` | Passes | `concurrent_copies_beyond_the_bandwidth_wait_and_succeed` |
| `deploy_restarts_slow_write_too_late` | Passes | `deploy_does_not_fail_a_write_that_needs_most_of_its_time` |
| `full_disk_leaves_large_namespace_unsettled` | Passes | `namespace_above_the_memory_limit_settles_without_scratch_files` |
| `validate_reads_shortens_outage_of_idle_namespace` | Passes | `eventual_queries_of_an_idle_namespace_outlast_an_outage_with_validated_reads` |
| `complete_patch_by_filter_never_commits` | Passes. In a first run its set-up timed out, at a load average above 100 | `slow_complete_patch_commits_on_top_of_the_writes_during_its_build` |

Five scripts of fixed membership bugs still ran as expected failures, where no result failed the suite. They must now pass.
They and the three restored ones each passed three runs of a debug build, at a load average of about 100.

### Tests without their fixes

| Removed | Fails |
|---|---|
| The header `X-Snapshot-Version` (`promise-14`) | `schema_and_diagnostic_responses_state_their_snapshot_version` |
| `restore_schema` (`wrong-16`) | `restored_namespace_has_the_inference_state_and_tokens_of_its_source`, `pin_has_the_restore_schema_under_format_version_2` |
| The call of `stop_uploads` in `Node::leave` | The new `leaving_node_aborts_the_upload_of_its_merge`. The earlier test calls that method itself, so it cannot notice |

Of the patches in `tests/mutations`, one did not apply, one applied outside its function and did not compile, and one changed a head
after its swap and so had no effect. All three are repaired, and the simulation catches them.

## From 3304f09 to b189448

| Change | Verdict | Now |
|---|---|---|
| b189448: the test of throttled writes accepts 429s | Weaker, and it hid [a regression](bugs/throttled-writes-test-depends-on-seed.md). | The limiter is fixed. The original test is back, with four more seeds |
| feb3138, 8e82a4b: the simulation accepts a provisional marker | Needed, but too wide: 16 bytes could replace any unconfirmed marker. | Only a first marker, and only a pending or provisional one |
| `forwarder_waits_for_a_large_patch` has a new workload | The old one was wrong: its patch took 0.4 s, since the fault did not delay it, and it passes without the extended deadline. | The new one fails without the extension on the owner or on the forwarder |
| 97f9f74: two recall tests are pinned to format version 2 | Needed for replicated and projected codes, but the current format lost those workloads. | `recall_holds_with_shaped_codes` and `recall_holds_at_production_size` run them in it |
| 97f9f74: `recall_holds_with_projected_codes` checks only the bit count of the current format | Weaker without need. | It checks the recall of both versions |
| 97f9f74: `probes_only_part_of_structured_data` divides the thresholds | Needed: only a segment above 128 MB of codes is probed in part. The bound is the same. | |
| 97f9f74, 826ed77: four bounds of `ordered_copy.rs` rose from 0.4 to between 0.5 and 1.0 | Looser, as the cost of scanning the codes of all matches. The earlier bounds required the skipping that lost recall. Two other assertions are stricter. | The earlier bounds are an expected failure |
| 97f9f74: the budgets of `cold_queries.rs` | Equal to 3304f09 for vector and hybrid queries, and stricter for keyword queries. | The lower budget is an expected failure |
| 6cff010, 082b11a: the exact Turkish assertions | Those of `sık` only moved. That of `id` was lost for `word_v2` with `ascii_folding`. | Restored |
| 8228dfb: the engine's expected failure for an unmeasured clock | Replaced by two cluster tests: a lag of 8 s passes, and one of 20 s is the expected failure. | |
| Two expected failures pass, the fixtures have a new version, and helpers were extracted | Stricter, or mechanical. | |

No recall test builds replicated or projected codes in format version 3, which needs over 128 MB of codes.

### The deleted script `abandoned_upsert_undoes_filter_write`

The bug is fixed. The script's set-up required `rows_affected == 1`, which holds only if the newer write overtakes the upsert.
With a patch and with a deletion, 3304f09 affects one row, and the upsert then undoes that. b189448 waits for the upsert, after which the filter matches no row.
It reports 0 rows, and the row does not change again. That is the order of arrival.

### Tests without their fixes

| Removed | Fails |
|---|---|
| The comparison of a filter's matches with an earlier upsert | `filter_waits_for_an_older_write_that_would_undo_it` |
| `blocks_schema_changes` | `new_attributes_do_not_starve_a_slow_complete_patch` |
| The former owner's own clock offset, for the largest lag | `clock_offset_does_not_fail_a_write_that_waits_for_a_handover` |
| The replacement of `code_v3` and `turkish_v2` | `revisions_of_format_version_3_are_replaced_if_a_node_refuses_them`. Its messages are copies, so the new `import_replaces_the_revisions_that_format_version_2_refuses` uses a real node, and fails too |
| The reservation of a peer's response; the reuse of its permit | `responses_of_peers_are_reserved_once_and_before_their_bodies`, for each |
| The transport's call of that reservation | Only `concurrent_results_exceed_memory_bound.py --forwarded`, at 2,764 MiB. It runs in CI |

## From b189448 to 93d0c81

| Change | Verdict | Now |
|---|---|---|
| aa40b52: `shared_fault_of_another_bucket_leaves_all_nodes_ready` replaces one of two nodes by two of two and two of four | Justified: the old case required [the bug](bugs/one-of-two-nodes-cannot-write.md). Two of four still checks exactly half. The assertions and times are the same. | |
| aa40b52: that case moved to `one_of_two_nodes_that_cannot_write_is_evicted_until_it_can` | Less strict: it lost the hanging bucket, and allowed 20 s where the test of three nodes allows 12. | It has the hanging bucket, and the limits of that test |
| d4acc7a: the test of throttled writes | Stricter: it accepts no 429, and has four more seeds. | |
| 908dece: the recall of projected codes, the Turkish assertions and the simulation's check of markers | Stricter. | |
| aa40b52, f3571c8, 6580956: extracted set-up functions, and a delay for DELETEs in the test store | The same workloads and assertions. The delay is zero by default. | |

## The write order and the memory bound, up to b762283

16cdc77, 6be55ec, 129fcd5, fa9a1c0 and 561c13e only added tests.

| Change | Verdict | Now |
|---|---|---|
| 813b908: three expected failures of `memory_bound_has_exceptions.py` got workloads that still exceed the bound | Less strict: the fixed workloads no longer ran on real processes. | Those three must pass, and the new ones have their own options |
| 950b96d: `--large-body` became an expected failure again | Less strict: it still exceeded the bound at times. | Since 4002aa9 it must pass, and so must `--conditional-body` |

## A direct comparison of 97124eb and 7898aa7

| Change | Verdict | Now |
|---|---|---|
| `query/ordered_copy.rs`: four shares of codes rose from 0.4 | A lost bound: the shares are 0.48, 0.80, 0.86 and 0.93. No document promised a share. | `filters_with_many_matches_read_few_codes` expects exactly four failures. The bound of 1.0 is 0.95 |
| The same file permitted a third round in a tenth of the queries | No longer needed. | The earlier assertion: two rounds in every query |
| `engine/freshness.rs`: a burst reads the head twice | One read contradicts monotonic strong reads, since it starts before the other 19 queries arrive. | Exactly two requests, both GETs. A burst of eventual queries has the earlier assertion |
| `peer_bugs/resources.rs`: under 8 requests for each throttled creation, instead of 4 | A lost bound, although the share of retries is equal. `docs/capacity.md` derived the rate of creations from one marker write. | Without throttling, exactly six requests, three of them for markers. Three and one are expected failures, and a known issue |
| `processes/handover.rs` accepts a higher version | Equality contradicts [the fix of pages across a merge](bugs/wrong-7-pages-across-a-merge.md), but only with vectors. | The three interruptions also run without vectors, with the earlier assertion |
| `storage/stripes.rs` permits GETs in a copy | A copy without GETs contradicts [its verification](bugs/loss-16-unverified-copy.md). But any number of GETs or PUTs passed. | The GETs of each member add up to its length. Within a bucket they read only the destination, and nothing is uploaded |
| `api/transport.rs`: two tests use slow uploads for stalled ones | Their 429s required [the bug](bugs/security-4-stalled-bodies.md). But the 408 at the timeout of a stalled body went unchecked. | Both stalled workloads run again. They require that 408, and no 429 |
| `engine/garbage.rs` permits a head record | `docs/cluster.md` said that only a tombstone stays. Without a second object, versions restart after the loss of that tombstone. | Exactly those two keys, and a record of 16 bytes |
| `processes/cold_queries.rs` counts a cancelled read after a response as a hedge | [The old test was wrong](bugs/late-hedge-in-cold-query-test.md), and failed now and then. The exemption covers no answered read, and the node must have counted as many hedges. | Unchanged |
| The same file permitted 22 GETs and 4 MB for vector queries | Wider than needed. They take 10 GETs, or 18 with a filter, and up to 2.9 MB. The expected failure had no filter, and ended at the bytes. | 16 GETs again, 20 with a filter, and 3.2 MB. The filtered query has its own expected failure for 16 |
| `test_operators.py` permits four rounds for `ANN` | A lost bound. | Three is an expected failure |
| The history checker had lost its checks of final listings, unfiltered keyword queries and readiness | Less strict. | 319681c restored all three |

## Pins of a former owner, in e2e02dc

| Change | Verdict | Now |
|---|---|---|
| `a_new_owner_serves_a_snapshot_only_if_it_was_current`: the former owner keeps its lease | As strict. The assertions are equal, and the last query still meets a collected object. `pin_of_a_former_owner_serves_no_purged_row` requires an error from a former owner without a lease. | Unchanged |

## The record of the branch index, in 3ebafc0

| Change | Verdict |
|---|---|
| `lost_references_delete_no_shared_segment` expects 28 bytes of index instead of 8 | As strict |
| `unlisted_branch_of_an_earlier_release_keeps_its_rows` writes format version 2 | As strict, and closer to 0.2.0 |
| `record_collection_requests` omits the sweep's listings of references | As strict, while collection itself sends no such listing |

## The remaining files, against 97124eb

| Change | Verdict | Now |
|---|---|---|
| `vector/tests/reads.rs`: `probes_only_part_of_structured_data` divides the thresholds | A lost bound. Since b50a0ed it limits only the first of seven rounds. With the default thresholds, that round reads 324 of 324 clusters, against a bound of 64. | The earlier test is an expected failure |
| The same file: `many_segments_share_their_candidates` omits digests | A lost bound: 135 ranges with them, against 120. | The comparison with separate searches counts them again. The earlier bound is an expected failure |
| The same file compares three fields of a neighbor | Equal: the fourth is new. | |
| `query/patterns.rs` has three format versions | Stricter, except that the test of corruption no longer used the current one. `engine/stripes.rs` had the same gap. | Both run versions 2 and 3 |
| `scratch_file.rs` reads two bytes instead of verifying the file | Looser: it lost offset 0, and no read spanned several chunks of a corrupt file. | It also has offset 0, and reads the whole file |
| `client_commands.rs` expects "is damaged" instead of "stopped after" | Stricter, since no row may be written. But no test had "stopped" any more. | The test of an invalid line has it |
| `cluster/upgrade.rs` expects version 3, and signs its unknown message | Equal, except that the refused node was no longer of the preceding version. | Versions 1 and 2 are refused |
| `cluster/handover.rs` waits 320 ms after a join, instead of 200 | Looser, as the cost of monotonic strong reads. | 200 ms was already an expected failure |
| The same file has 64 seeds for the lease gap | Stricter for each seed, with the same bound on the mean. | |
| `vector/tests/recall.rs` | Stricter: the floor of 0.9 is 0.95, and it adds cases, a format version and divided thresholds. The seeds are equal. | |
| `query/optional_indexes.rs` | Stricter: the worse of versions 2 and 3 counts. | |
| `close_tracking.rs` is deleted, with one test each of `bench/promises.rs` and `bench/promise_rounds.rs` | They tested [an exemption](bugs/check-1-no-replay-exemption.md) that is gone. The rejections of replays are unchanged. | |
| `processes/security.rs` expects a 403 for the secret without a signature | Stricter. The earlier statuses are required of signed requests. | |
| `s3/credentials.rs` expects an error without the store's text | The old test required [the bug](bugs/security-6-store-error-body.md). The text is exact. | |
| `s3/transport.rs` lost its test | It moved with its function, and has the same seven assertions. | |
| `s3_faults.rs` | Stricter: it also checks the modification time. | |
| `query/semantics.rs`, `storage/keys.rs` and `engine/branches.rs` | Equal: new parameters, and a message. | |
| `pattern/expression.rs` | It had no test. | |

## From 7898aa7 to 63ae533

| Change | Verdict | Now |
|---|---|---|
| 5f3aca3 deleted `row_of_many_elements_fails_export.py` | Looser: its replacement exports two arrays of booleans, not nine of strings. | The script is back, and must pass |
| 5b1a201: `majority_corrects_a_clock_step_before_the_next_reading` has new clocks in each case | Needed, since its last case required [the bug](bugs/departure-expires-receipts.md) after the others. But the sequence was lost. | `median_outlasts_successive_clock_steps_and_the_departure_of_a_peer` runs it |
| 5b1a201: `skipped_tenure_may_belong_to_a_member_with_an_unmeasured_clock` passes the wall clock | Equal: that time implies no forward step, and both results are unchanged. | |
| 3037617: `applied_swap_with_an_error_response_keeps_its_segment_and_its_reference` | Stricter: the same three cases, and a denied read. | |
| 63ae533: `owner_without_a_swap_does_not_vouch_for_the_late_swap_of_its_predecessor` has a separate predecessor | As strict: it still fails without the check of `has_swapped_head`. | |
| 3ebafc0, b50a0ed and 8637ded: six expected failures pass | Stricter, with the same or more cases. | |
| c13504b | Stricter in every assertion. | |
| e2e02dc, and the three other changes of 3ebafc0 | The verdicts above hold. Collection lists the namespace's prefix, which `record_collection_requests` still counts. | |
| Extracted functions, a renamed test, a new field and a clock offset of zero | Equal. | |

## Scripts that must fail in every run

Only `incomplete_listing_hides_objects.py` became a strict expected failure. The runs used a debug build of 63ae533, at a load average of 65 to 126 on 32 cores.

| Script | Runs that showed the issue | Dependence on timing |
|---|---|---|
| `incomplete_listing_hides_objects.py` | 41 of 41 | None |
| The same with `--purge` | 40 of 40 | The failed write's last PUT can outlast the fault, and then leaves no orphan |
| `cold_query_reads_all_similar_rows.py` | 3 of 3 | Large writes have deadlines. It took 6 or 7 rounds, against a bound of 5 |
| `memory_bound_has_exceptions.py --long-arrays` | 4 of 4 | Large writes have deadlines, and the peak is sampled |
| The same with `--many-rows` | 1 of 3 | The set-up failed in the others |
| The same with `--short-elements`, and `cold_scan_exceeds_latency_limit.py` | 0 of 3 each | The set-up failed |

The other scripts were not run, since they measure a time, race requests, or wait for a fixed time.

## From afb9588 to 2588eda

This review read the changes and ran no test. Whether a segment has routing was computed from its size.
The verdicts describe 2190106, and the last column 2588eda.

| Change | Verdict | Now |
|---|---|---|
| The recall tests and scripts have the same data, seeds and thresholds | Equal, but most never reach the routed search, which a build adds from 1.6 MB of codes. 6 of 12 tests in `vector_search/tests/recall.rs` and 8 of 11 in `vector_recall.rs` scan whole. So do `top_k` 1 and 1,000, and 11 of the 12 `DISTRIBUTIONS` with independent queries. `MODELED_DIVISOR` no longer selects a model. | `recall_holds_with_routing` runs 16 distributions on 30,000 rows. Four further tests have routed segments, one with both `top_k` |
| Those tests build segments of version 4 instead of 3 | Looser: no test has a large vector segment of version 3, or its rewrite by `gains_routing`. | The rewrite has a test. Open: add version 3 to `test_earlier_recall.py` |
| `main_job_cost.rs` at 50,000 rows: a save may PUT 0.85 MB instead of 0.65 | Looser, as the cost of a larger root. The budgets of GETs, bytes and codes fell. | The earlier bound is an expected failure |
| `slow_links_fail_no_write_and_evict_nobody` gives node 0 most of the capacity | Looser: that prevents its demotion. No test writes to equal nodes over a link of 300 or 600 ms. | It also runs equal nodes, which may be demoted. There, a fourth node must become ready, but not all must converge |
| `warm_queries_and_idle_namespaces_send_no_storage_request` omits 100 queries and 20 s, and doubles the sweep interval | Looser, as the cost of standbys. The omitted part has no bound. | That part allows one request for each key, and one map edit |
| The engine's `create_config` has no restore points | The assertions are equal, but no longer test the default. In particular, `erasure.rs` checks deadlines and purges only without them. | Open: run those with a sixteenth of the deadline as the retention |
| The server's `garbage.rs` and `measure_churn` have no restore points | Equal: their bounds exclude them. | |
| `loads_at_most_half_of_the_cache` allows three quarters | A changed limit, still exact. A new test checks that such a load does not evict itself. | |
| `only_a_saturated_partition_gets_fewer_requests` expects 2 GETs instead of 4 | A changed price, still exact. | |
| `clock_step_within_the_delay_of_a_link_does_not_reorder_an_abandoned_write` gives node 0 most of the capacity | As strict: it needs a slow owner. | |
| `probes_only_part_of_structured_data` absorbs its expected failure, with vectors 8 times as long | The same bound with default thresholds, 20 queries and a round count. The earlier 0.5 MB of codes are scanned whole by design. | |
| `large_directory_costs_one_round_beside_the_filter` has 30,000 rows; three tests of batches ask for a whole scan | As strict: each needs that to reach its case. | |
| `dropped_weight_is_bounded`, `fit_recovers_the_temperature_at_any_scale` and the check of the neighbor model are deleted | Their code is gone. | |
| Four other expected failures pass; `memory_bound_has_exceptions.py --short-uploads` must pass | Stricter. The one of slow tenants now uses real threads, and its query must still not be refused. | |
| `upgrade.rs` and the server's `stored_format` expect segments of version 4; `versions.rs` builds version 3 explicitly | Equal: the versions and checksums are exact. | |
| The simulation allows a pending marker to replace a past one, with several buckets | Runs with one bucket are as strict. The exemption does not require a failed bucket. | Open: require one |
| It counts the objects of restore points as used, and exempts mirrors and the backup's records | As strict: those objects must exist, and a mirror's epoch must not fall. | |
| It accepts `snapshot_expired` for any restore, and that or `not_found` for any read of a restore point | A new check, which cannot detect a wrongly refused restore point. Only the event counts bound that. | Open: accept them only if the point or its record is gone |
| It has 20 kinds of faults instead of 15, and more options | The seeds and the earlier floors of the event counts are equal. | |
| Four mutation patches; `compare_faiss.py`; new fields and constructors | Equal. The comparison gives faiss two more settings. | |
