"""Expected failures for docs/known-issues.md. Each is a script of this directory, on real processes."""

import os
import queue
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest

from partition import can_filter_packets

DIRECTORY = Path(__file__).parent
BINARY = os.environ.get("COLDTIER_BINARY", str(DIRECTORY / "../../target/debug/coldtier"))
CORES_PER_SCRIPT, PORTS_PER_SCRIPT, FIRST_PORT = 4, 200, 8_000
# A script of TIMED_SCRIPTS may wait for all its own timeouts, and repeat steps of its set-up.
TIMEOUT_SECONDS, TIMED_SCRIPT_TIMEOUT_SECONDS = 240, 480

# These show their issue in every run, so a pass means that it is fixed.
DETERMINISTIC_SCRIPTS: list[str] = [
    "incomplete_listing_hides_objects.py",
    "bucket_faults_block_writes.py --start",
    "sdk_retry_after_429_fails_for_repeated_body.py --format-4",
    "wrong_clock_prolongs_idempotency_key.py --short-lead",
    "import_refuses_floats_of_rapidjson.py",
]
# The triggers of these depend on timing, so a pass does not fail the suite. A failed set-up does: see setup_steps.py.
TIMED_SCRIPTS = [
    "cold_query_waits_for_lost_region.py",
    "rollback_past_repair_breaks_restore_points.py",
    "repair_replaces_namespace_deleted_during_backup_delay.py",
    "timed_out_uploads_raise_no_alert.py",
    "revocation_leaves_plaintext_in_memory.py",
    "held_replica_misses_writes_after_rollback.py",
    "bucket_faults_block_writes.py",
    "bucket_faults_block_writes.py --crossed",
    "pin_survives_deploy.py --format-4",
    "long_request_outlasts_shutdown_time.py",
    "slow_queries_refuse_other_namespaces.py --first-query --contended",
    "joined_unrelated_searches_exceed_memory_bound.py",
    "compressed_write_burst_reaches_deadline.py",
    "cold_query_reads_all_similar_rows.py",
    "incomplete_listing_hides_objects.py --purge",
    "cache_loss_exceeds_limits.py",
    "cache_loss_exceeds_limits.py --throttled",
    "cache_loss_exceeds_limits.py --busy",
    "cold_scan_exceeds_latency_limit.py",
    "whole_scan_exceeds_latency_limits.py",
    "whole_scan_exceeds_latency_limits.py --subqueries",
    "minio_paused_upload_blocks_failover.py",
    "memory_bound_has_exceptions.py --short-elements",
    "memory_bound_has_exceptions.py --vector-patches",
]
FIXED_SCRIPTS = [
    "overlay_query_fails_while_both_are_written.py --profile=s3",
    "pin_survives_deploy.py",
    "revoked_key_delays_pin_copies_of_other_tenants.py",
    "timed_out_queries_raise_no_alert.py",
    "stop_of_all_nodes_loses_usage.py",
    "node_starts_during_bucket_outage.py",
    "node_starts_during_bucket_outage.py --own-fault",
    "bucket_rollback_keeps_branch.py",
    "wrong_clock_prolongs_idempotency_key.py",
    "wrong_clock_prolongs_idempotency_key.py --brief-step",
    "expired_idempotency_key_discards_write.py",
    "expired_idempotency_key_discards_write.py --lagging-node",
    "id_lookups_exceed_memory_bound.py",
    "overlay_with_schema_of_base_is_refused.py",
    "scattered_distinct_exceeds_memory_bound.py",
    "copies_of_one_key_block_other_keys.py",
    "queued_polls_fail_sdk_bulk_writes.py",
    "abandoned_bodies_block_writes_of_their_key.py",
    "sdk_retry_after_429_fails_for_repeated_body.py",
    "sdk_write_with_per_call_key_is_refused.py",
    "sdk_operations_route_is_missing.py",
    "failed_sdk_writes_raise_no_alert.py",
    "alerts_fire_for_their_failures.py",
    "unpolled_writes_refuse_other_tenants.py",
    "unpolled_writes_exceed_memory_bound.py",
    "cold_encrypted_namespaces_exhaust_memory.py",
    "concurrent_restores_exceed_memory_bound.py",
    "short_page_of_many_namespaces_is_too_large.py",
    "query_of_several_namespaces_exceeds_memory_bound.py",
    "percentile_merge_blocks_other_tenants.py",
    "overlay_or_token_query_refuses_itself.py",
    "query_of_several_namespaces_refuses_itself.py",
    "mixed_overload_exceeds_memory_bound.py",
    "write_key_reads_rows_through_filter.py",
    "write_key_reads_rows_through_errors.py",
    "sweep_restarts_copy_with_replace.py",
    "restore_exceeds_storage_quota.py",
    "prefix_restore_times_out_on_shared_link.py",
    "backup_restore_on_slow_link_never_ends.py",
    "kms_timeout_is_reported_as_revocation.py",
    "revoked_key_of_deleted_namespace_blocks_repair.py",
    "pin_outlasts_revocation_after_rotation.py",
    "promotion_keeps_usage_of_absent_namespace.py",
    "sweep_calls_kms_for_idle_namespaces.py",
    "copy_on_slow_link_fails_queries.py",
    "stalled_copy_fails_other_copies.py",
    "outage_of_next_bucket_blocks_backup_restore.py",
    "async_copy_polled_as_vendor_documents_never_finishes.py",
    "former_owner_expires_pin.py",
    "abandoned_writes_under_random_faults.py",
    "sdk_call_loses_its_response.py",
    "sdk_call_loses_its_response.py --unconfirmed",
    "sdk_call_loses_its_response.py --rename",
    "sdk_call_loses_its_response.py --rename --unconfirmed",
    "branch_shows_write_before_its_source.py",
    "branch_shows_write_before_its_source.py --copy",
    "refused_swap_has_no_definite_error.py",
    "refused_swap_has_no_definite_error.py --purge",
    "restored_namespace_retains_itself.py",
    "upgrade_keeps_branches_without_checkpoints.py",
    "upgrade_keeps_branches_without_checkpoints.py --promote-first --hold-version",
    "row_of_control_characters_fails_import.py",
    "row_of_many_elements_fails_export.py",
    "interrupted_import_leaves_partial_row.py",
    "interrupted_import_leaves_partial_row.py --empty",
    "partial_patch_repeats_never_end.py",
    "large_upsert_survives_scratch_fault.py",
    "large_upsert_survives_scratch_fault.py --late",
    "large_upsert_survives_scratch_fault.py --slow",
    "large_upsert_survives_scratch_fault.py --slow --late",
    "patch_survives_hanging_scratch_disk.py",
    "patch_survives_hanging_scratch_disk.py --partial",
    "memory_bound_has_exceptions.py --failed-scratch-disk",
    "memory_bound_has_exceptions.py --many-rows",
    "memory_bound_has_exceptions.py --long-ids",
    "memory_bound_has_exceptions.py --lone-surrogate",
    "memory_bound_has_exceptions.py --many-deletes",
    "memory_bound_has_exceptions.py --many-patches",
    "memory_bound_has_exceptions.py --concurrent-rows",
    "memory_bound_has_exceptions.py --schema-change",
    "memory_bound_has_exceptions.py --long-arrays",
    "memory_bound_has_exceptions.py --distinct-tokens",
    "memory_bound_has_exceptions.py --body-without-scratch-disk",
    "memory_bound_has_exceptions.py --large-body",
    "stalled_connections_exceed_memory_bound.py",
    "merge_of_large_surviving_rows_always_fails.py",
    "memory_bound_has_exceptions.py --conditional-body",
    "memory_bound_has_exceptions.py --small-cache",
    "memory_bound_has_exceptions.py --small-values",
    "memory_bound_has_exceptions.py --connections",
    "memory_bound_has_exceptions.py --short-uploads",
    "isolated_node_locks_out_majority.py",
    "restarted_majority_stays_locked_out.py",
    "refused_new_connections_block_writes.py",
    "restarted_node_never_joins_while_large_packets_are_lost.py",
    "tls_nodes_never_join_while_large_packets_are_lost.py",
    "short_client_timeout_hides_loss_of_large_packets.py",
    "keyless_tls_connections_block_clients.py",
    "early_refusals_match_other_refusals.py",
    "slow_queries_refuse_other_namespaces.py --contended",
    "put_fault_in_second_bucket_blocks_writes.py",
    "column_names_exceed_memory_bound.py",
    "pipelined_writes_overtake_each_other.py",
    "recall_is_low_for_mixtures_of_few_features.py --noise",
    "recall_is_low_for_mixtures_of_few_features.py --noise --delete-neighbors",
    "backlog_of_recreations_reaches_deadline.py",
    "waiting_uploads_exceed_memory_bound.py",
    "concurrent_results_exceed_memory_bound.py --forwarded",
    "concurrent_results_exceed_memory_bound.py --uneven",
    "concurrent_results_exceed_memory_bound.py --groups",
    "full_cache_disk_blocks_purge.py",
    "results_up_to_1000_rows_exceed_memory_bound.py",
    "hanging_scratch_close_blocks_merge.py",
    "hanging_scratch_read_blocks_merge.py",
    "purge_skips_cache_of_evicted_node.py --audit",
    "recall_is_low_for_query_with_rare_and_common_topic.py",
    "recall_is_low_through_ordered_copy.py",
    "recall_is_low_for_near_copies_under_correlated_filter.py",
    "recall_is_low_for_differences_of_similar_rows.py",
    "recall_is_low_for_query_without_dominant_factor.py",
    "recall_is_low_for_near_copies_under_narrow_filter.py",
    "recall_is_low_for_rare_topic_among_anisotropic_noise.py",
    "recall_is_low_for_minority_without_dominant_factor.py",
    "recall_is_low_for_mixtures_of_few_features.py",
    "recreated_namespace_replaces_its_backup.py",
    "purge_erases_backup_of_lost_nested_branch.py",
    "repair_replaces_recreated_namespace_before_import.py",
    "repair_replaces_recreated_namespace_before_import.py --format-4",
    "repair_with_revoked_earlier_key.py",
    "repair_with_revoked_earlier_key.py --deleted",
    "restart_hides_missing_head_from_backup.py",
    "purge_after_rollback_to_uncopied_deletion_erases_lost_commits.py",
    "decision_on_pending_loss_ends_earlier_loss.py",
    "repair_restores_undecided_earlier_loss.py",
    "starting_node_refuses_valid_requests.py",
    "rolled_back_namespace_replaces_its_backup.py",
    "recall_route_exceeds_memory_bound.py",
    "recall_route_exceeds_memory_bound.py --long-list",
    "recall_route_exceeds_memory_bound.py --large-row",
]

Result = subprocess.CompletedProcess[str]


@pytest.fixture(scope="module")
def results(request: pytest.FixtureRequest) -> Iterator[dict[str, Future[Result]]]:
    """Runs the selected scripts side by side, each with its own ports."""
    job_count = max(1, len(os.sched_getaffinity(0)) // CORES_PER_SCRIPT)
    first_ports: queue.SimpleQueue[int] = queue.SimpleQueue()
    for index in range(job_count):
        first_ports.put(FIRST_PORT + index * PORTS_PER_SCRIPT)

    def run_script(script: str) -> Result:
        (name, *options), port = script.split(), first_ports.get()
        timeout_seconds = TIMED_SCRIPT_TIMEOUT_SECONDS if script in TIMED_SCRIPTS else TIMEOUT_SECONDS
        command = ["timeout", str(timeout_seconds), sys.executable, str(DIRECTORY / name), BINARY, *options]
        environment = os.environ | {"COLDTIER_PORTS": f"{port}-{port + PORTS_PER_SCRIPT - 1}"}
        try:
            return subprocess.run(command, env=environment, capture_output=True, text=True)
        finally:
            first_ports.put(port)

    items = [item for item in request.session.items if isinstance(item, pytest.Function) and item.path == request.path]
    scripts = [str(item.callspec.params["script"]) for item in items]
    with ThreadPoolExecutor(job_count) as executor:
        yield {script: executor.submit(run_script, script) for script in scripts}


@pytest.mark.parametrize("script", TIMED_SCRIPTS + DETERMINISTIC_SCRIPTS)
def test_promise_holds(request: pytest.FixtureRequest, results: dict[str, Future[Result]], script: str) -> None:
    if script.startswith("minio_") and "COLDTIER_MINIO_BINARY" not in os.environ:
        pytest.skip("COLDTIER_MINIO_BINARY is not set")
    result, is_deterministic = results[script].result(), script in DETERMINISTIC_SCRIPTS
    has_verdict = result.returncode == 0 or (result.returncode == 1 and "BROKEN" in result.stdout)
    assert has_verdict, f"the set-up has failed with exit status {result.returncode}: {result.stderr}"
    request.applymarker(pytest.mark.xfail(reason=result.stdout.strip(), strict=is_deterministic))
    assert result.returncode == 0


@pytest.mark.parametrize("script", FIXED_SCRIPTS)
def test_fixed_issue_stays_fixed(results: dict[str, Future[Result]], script: str) -> None:
    if "large_packets" in script and not can_filter_packets():
        pytest.skip("this process cannot filter packets in a network namespace")
    result = results[script].result()
    assert result.returncode == 0, result.stdout + result.stderr
