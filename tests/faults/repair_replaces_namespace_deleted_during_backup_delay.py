#!/usr/bin/env python3
"""A repair restores the backup's snapshot only for a damaged head or an uncopied object (K9).

A head is corrupt. A client deletes the namespace and creates it again, and the backup copies the new rows.
A later `verify --repair` replaces them by the rows that the client has deleted.
Trigger: the backup's GETs take 3 s during the deletion. In the control, they have no delay.
"""

from harness import Cluster, run_check
from operator_support import BACKUP_OPTIONS, run_command, wait_for_backup
from page_support import list_points, overwrite_rows, read_tag
from rollback_support import replace_head


def check_repair_keeps_recreated_rows(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, BACKUP_OPTIONS)
    overwrite_rows(node, "code", "deleted")
    wait_for_backup(cluster, node)
    replace_head(cluster, node, "code", b"x" * 500)
    delay = {"kind": {"type": "delay", "delay_ms": 3000}, "operations": ["get"], "bucket": "backup"}
    cluster.set_faults([] if is_control else [delay])
    assert node.send_request("DELETE", "/v2/namespaces/code")[0] == 200
    cluster.set_faults([])
    overwrite_rows(node, "code", "recreated")
    print(wait_for_backup(cluster, node))
    stores = ["--store=s3://bucket", "--backup-store=s3://backup"]
    print(run_command(cluster, "verify", *stores, "--repair", f"--url={node.url}"))
    tag = read_tag(node, "code")
    points = [(point["reason"], read_tag(node, "code", point["snapshot_version"])) for point in list_points(node, "code")]
    return None if tag == "recreated" else f"expected the tag 'recreated', got {tag!r}; restore points: {points}"


run_check(check_repair_keeps_recreated_rows)
