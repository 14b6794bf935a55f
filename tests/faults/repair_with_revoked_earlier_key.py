#!/usr/bin/env python3
"""A repair restores the backup's snapshot with its restore points (K5, K9), which only a purge removes early (K2).

A tenant overwrites and deletes a namespace, and creates it again under a second key. The head becomes corrupt.
Trigger: the first key is disabled during the repair, and enabled afterwards. The repair drops the restore point of the
overwrite. With `--deleted`, the second incarnation is deleted too, and the repair fails.
"""

import sys
import time

from harness import Cluster, run_check
from kms_support import MockKms, build_encryption
from operator_support import BACKUP_OPTIONS, get_head_key, run_command, wait_for_backup, write_object, write_rows
from page_support import list_points
from tenant_support import require_success, start_nodes


def check_repair_keeps_restore_points(cluster: Cluster, is_control: bool) -> str | None:
    kms = MockKms()
    store = cluster.start_store("instant")
    (node,) = start_nodes(cluster, 1, [*kms.options, *BACKUP_OPTIONS, "--encryption-key-lifetime=2s"])
    write_rows(node, "code", range(400), encryption=build_encryption("first"))
    write_rows(node, "code", range(500))
    require_success(node.send_request("DELETE", "/v2/namespaces/code"))
    write_rows(node, "code", range(600), encryption=build_encryption("second"))
    if "--deleted" in sys.argv:
        require_success(node.send_request("DELETE", "/v2/namespaces/code"))
    wait_for_backup(cluster, node)
    expected_versions = {point["snapshot_version"] for point in list_points(node, "code")}
    kms.modes["first"] = "" if is_control else "disabled"
    time.sleep(3)
    write_object(store, "bucket", get_head_key(store, "bucket", "code"), b"damaged")
    node.send_request("POST", "/admin/drop-caches")
    stores = ["--store=s3://bucket", "--backup-store=s3://backup"]
    exit_status, output = run_command(cluster, "verify", *stores, "--repair", f"--url={node.url}")
    if exit_status != 0:
        return f"the repair gives {output!r}"
    kms.modes["first"] = ""
    time.sleep(3)
    wait_for_backup(cluster, node)
    missing_versions = expected_versions - {point["snapshot_version"] for point in list_points(node, "code")}
    return f"the restore points {missing_versions} are missing after {output!r}" if missing_versions else None


run_check(check_repair_keeps_restore_points)
