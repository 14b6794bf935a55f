#!/usr/bin/env python3
"""For a damaged head, `verify --repair` restores the backup's snapshot (K9), which has every write before its time (K5).

The store loses commits, later writes reach the backup, and the head then becomes corrupt.
Trigger: nobody has decided about the loss. In the control the operator has discarded it.
With `--restore`, the operator runs `restore --from-backup` instead of `verify --repair`.
"""

import sys

from harness import Cluster, run_check
from operator_support import BACKUP_OPTIONS, run_command, wait_for_backup
from page_support import list_points, overwrite_rows, read_tag
from rollback_support import read_head, replace_head


def check_repair_restores_latest_snapshot(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, BACKUP_OPTIONS)
    overwrite_rows(node, "code", "base")
    head = read_head(cluster, "code")
    overwrite_rows(node, "code", "lost")
    wait_for_backup(cluster, node)
    replace_head(cluster, node, "code", head)
    overwrite_rows(node, "code", "latest")
    wait_for_backup(cluster, node)
    if is_control:
        assert run_command(cluster, "backup", "--overwrite", "code", f"--url={node.url}")[0] == 0
        wait_for_backup(cluster, node)
    replace_head(cluster, node, "code", b"x" * 500)
    verify = ["verify", "--store=s3://bucket", "--backup-store=s3://backup", "--repair"]
    repair = ["restore", "code", "--from-backup"] if "--restore" in sys.argv else verify
    print(run_command(cluster, *repair, f"--url={node.url}"))
    tag = read_tag(node, "code")
    points = [(point["reason"], read_tag(node, "code", point["snapshot_version"])) for point in list_points(node, "code")]
    return None if tag == "latest" else f"expected the rows 'latest', got {tag!r}; restore points: {points}"


run_check(check_repair_restores_latest_snapshot)
