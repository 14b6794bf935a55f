#!/usr/bin/env python3
"""A listed restore point serves queries (K3), and a repair that succeeds leaves no damage (K9).

A corrupt head is repaired, which gives its restore points new records. The head is then rolled back to one from before
the repair, and repaired again. Its restore points keep their versions and their deleted records, so `as_of` is a 500.
Trigger: the sweep has deleted the old records before the rollback. In the control, the head becomes corrupt again instead.
"""

from harness import Cluster, run_check, wait_until
from operator_support import BACKUP_OPTIONS, list_keys, run_command, wait_for_backup
from page_support import list_points, overwrite_rows, read_tag
from rollback_support import read_head, replace_head

SWEEP_OPTIONS = ["--garbage-grace-period=1s", "--sweep-interval=10s", "--restore-point-retention=240s"]


def check_restore_points_are_readable(cluster: Cluster, is_control: bool) -> str | None:
    store = cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, [*BACKUP_OPTIONS, *SWEEP_OPTIONS])

    def run_repair() -> tuple[int, str]:
        stores = ["--store=s3://bucket", "--backup-store=s3://backup"]
        return run_command(cluster, "verify", *stores, "--repair", f"--url={node.url}")

    version = overwrite_rows(node, "code", "first")
    overwrite_rows(node, "code", "second")
    wait_for_backup(cluster, node)
    head, record_keys = read_head(cluster, "code"), set(list_keys(store, "bucket", "/code/checkpoints"))
    assert record_keys
    replace_head(cluster, node, "code", b"x" * 500)
    assert run_repair()[0] == 0
    overwrite_rows(node, "code", "third")
    assert wait_until(lambda: record_keys.isdisjoint(list_keys(store, "bucket")), 40)
    wait_for_backup(cluster, node)
    replace_head(cluster, node, "code", b"x" * 500 if is_control else head)
    exit_status, output = run_repair()
    assert exit_status == 0, output
    assert version in [point["snapshot_version"] for point in list_points(node, "code")]
    tag = read_tag(node, "code", version)
    return None if tag == "first" else f"after {output!r}, as_of={version} gives {tag}; a third repair: {run_repair()}"


run_check(check_restore_points_are_readable)
