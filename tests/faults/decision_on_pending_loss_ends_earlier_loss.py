#!/usr/bin/env python3
"""Each loss needs its own decision, and a purge keeps the commits of an undecided one (docs/recovery.md, K6).

The store loses commits twice. The operator restores the second loss, or discards it (`--overwrite`), and a purge follows.
Trigger: no commit has followed the second loss, so it is no restore point yet. In the control a write precedes the decision.
"""

import sys

from harness import Cluster, run_check
from operator_support import BACKUP_OPTIONS, run_command, wait_for_backup
from page_support import list_points, overwrite_rows, read_tag
from rollback_support import read_head, replace_head


def check_purge_keeps_first_loss(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, BACKUP_OPTIONS)
    overwrite_rows(node, "code", "base")
    for tag in ("first-loss", "second-loss"):
        head = read_head(cluster, "code")
        overwrite_rows(node, "code", tag)
        wait_for_backup(cluster, node)
        replace_head(cluster, node, "code", head)
        if tag == "first-loss" or is_control:
            overwrite_rows(node, "code", f"after-{tag}")
            wait_for_backup(cluster, node)

    def list_tags() -> list[tuple[str, str]]:
        return [(point["reason"], read_tag(node, "code", point["snapshot_version"])) for point in list_points(node, "code")]

    assert ("lost_commits", "first-loss") in list_tags(), list_tags()
    decision = ["backup", "--overwrite", "code"] if "--overwrite" in sys.argv else ["restore", "code", "--from-backup"]
    print(run_command(cluster, *decision, f"--url={node.url}"), read_tag(node, "code"), list_tags())
    purge = node.send_request("POST", "/v2/namespaces/code/purge")
    return None if ("lost_commits", "first-loss") in list_tags() else f"the purge gives {purge}, and leaves {list_tags()}"


run_check(check_purge_keeps_first_loss)
