#!/usr/bin/env python3
"""A purge keeps lost commits, unless a client has deleted their namespace since the loss (docs/recovery.md, K6).

A namespace is deleted, its head becomes corrupt and is restored from the backup, and it is written. The store then
rolls its head back to that deletion, and a purge runs.
Trigger: the deletion did not reach the backup before the corruption. The control has no deletion before the rollback's head.
"""

from harness import Cluster, run_check
from operator_support import BACKUP_OPTIONS, run_command, wait_for_backup
from page_support import overwrite_rows, read_tag
from rollback_support import read_head, replace_head


def check_purge_keeps_lost_commits(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, [*BACKUP_OPTIONS, "--drain-delay=0s"])
    overwrite_rows(node, "code", "deleted")
    wait_for_backup(cluster, node)
    cluster.set_faults([{"kind": {"type": "outage"}, "bucket": "backup", "key_contains": "/code/"}])
    if not is_control:
        assert node.send_request("DELETE", "/v2/namespaces/code")[0] == 200
    old_head = read_head(cluster, "code")
    replace_head(cluster, node, "code", b"x" * 500)
    cluster.set_faults([])
    exit_status, output = run_command(cluster, "restore", "code", "--from-backup", f"--url={node.url}")
    assert exit_status == 0, output
    overwrite_rows(node, "code", "lost")
    wait_for_backup(cluster, node)
    replace_head(cluster, node, "code", old_head)
    purge = node.send_request("POST", "/v2/namespaces/code/purge")
    output = run_command(cluster, "restore", "code", "--from-backup", f"--url={node.url}")[1]
    return (
        None if read_tag(node, "code") == "lost" else f"the purge gives {purge}, and the restore {output.splitlines()[-1]!r}"
    )


run_check(check_purge_keeps_lost_commits)
