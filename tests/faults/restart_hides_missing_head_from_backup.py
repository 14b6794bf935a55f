#!/usr/bin/env python3
"""The backup has every write that was acknowledged before its reported time, except in the namespaces that it names (K5).

The store loses a head before its latest write is copied. The node restarts, and the backup is promoted.
Trigger: the head is missing. In the control it is corrupt.
"""

import time

from harness import Cluster, run_check
from operator_support import (
    BACKUP_OPTIONS,
    delete_object,
    get_head_key,
    promote_backup,
    run_command,
    wait_for_backup,
    write_object,
)
from page_support import overwrite_rows, read_tag


def check_promotion_names_damage(cluster: Cluster, is_control: bool) -> str | None:
    store = cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, [*BACKUP_OPTIONS, "--drain-delay=0s"])
    overwrite_rows(node, "code", "copied")
    wait_for_backup(cluster, node)
    cluster.set_faults([{"kind": {"type": "outage"}, "bucket": "backup", "key_contains": "/code/"}])
    overwrite_rows(node, "code", "acknowledged")
    acknowledged_at = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() + 1))
    node.stop_process()
    key = get_head_key(store, "bucket", "code")
    if is_control:
        write_object(store, "bucket", key, b"x" * 500)
    else:
        delete_object(store, "bucket", key)
    cluster.set_faults([])
    node.start_process()
    node.wait_until_ready()
    exit_status, output = run_command(cluster, "backup", f"--url={node.url}")
    print(exit_status, output.splitlines()[-1])
    if exit_status != 0:
        return None
    node.stop_process()
    output = promote_backup(cluster)
    (promoted,) = cluster.start_nodes(1, ["--store=s3://backup"])
    tag = read_tag(promoted, "code")
    return (
        None
        if "code" in output or tag == "acknowledged"
        else f"{output!r}, but the write of {acknowledged_at} is missing: {tag!r}"
    )


run_check(check_promotion_names_damage)
