#!/usr/bin/env python3
"""A repair restores the backup's snapshot only for a damaged head or an uncopied object (K9).

A head is rolled back. A client deletes the namespace and creates it again, and `verify --repair` follows at once.
It replaces the new rows by those that the client has deleted.
Trigger: the repair precedes the import of the lost commits. In the control, it waits for the backup.
With `--format-4`, no import exists, so the repair follows after 12 s. Its control discards the loss first.
"""

import sys
import time

from harness import Cluster, run_check
from operator_support import run_command, wait_for_backup
from page_support import list_points, overwrite_rows, read_tag
from rollback_support import read_head, replace_head


def check_repair_keeps_recreated_rows(cluster: Cluster, is_control: bool) -> str | None:
    is_format_4 = "--format-4" in sys.argv
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, ["--backup-store=s3://backup", *["--max-format-version=4"] * is_format_4])
    overwrite_rows(node, "code", "base")
    head = read_head(cluster, "code")
    overwrite_rows(node, "code", "deleted")
    wait_for_backup(cluster, node)
    replace_head(cluster, node, "code", head)
    assert node.send_request("DELETE", "/v2/namespaces/code")[0] == 200
    overwrite_rows(node, "code", "recreated")
    if is_control:
        if is_format_4:
            assert run_command(cluster, "backup", "--overwrite", "code", f"--url={node.url}")[0] == 0
        wait_for_backup(cluster, node)
    time.sleep(12 * is_format_4)
    stores = ["--store=s3://bucket", "--backup-store=s3://backup"]
    print(run_command(cluster, "verify", *stores, "--repair", f"--url={node.url}"))
    tag = read_tag(node, "code")
    points = [(point["reason"], read_tag(node, "code", point["snapshot_version"])) for point in list_points(node, "code")]
    return None if tag == "recreated" else f"expected the tag 'recreated', got {tag!r}; restore points: {points}"


run_check(check_repair_keeps_recreated_rows)
