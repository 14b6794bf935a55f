#!/usr/bin/env python3
"""With `--max-format-version 4`, a replica's strong queries must have the writes that follow a rollback of the head.

The head check names the owner's head only from format version 5. The control does not hold the version.
"""

import sys
import time

from harness import Cluster, run_check
from operator_support import BACKUP_OPTIONS, get_head_key, read_object, write_object, write_rows
from setup_steps import retry_step
from tenant_support import find_owner, read_ids, restart_node, start_nodes, start_replica, wait_until_balanced


def check_replica(cluster: Cluster, is_control: bool) -> str | None:
    store = cluster.start_store("instant")
    nodes = start_nodes(cluster, 2, BACKUP_OPTIONS + ["--max-format-version=4"] * (not is_control))
    wait_until_balanced(nodes)
    retry_step(write_rows, nodes[0], "code", range(100))
    owner = find_owner(nodes)
    (replica,) = [node for node in nodes if node is not owner]
    retry_step(start_replica, owner, "code")
    head_key = get_head_key(store, "bucket", "code")
    old_head = read_object(store, "bucket", head_key)
    for row_id in range(100, 120):
        retry_step(write_rows, owner, "code", range(row_id, row_id + 1))

    def read_replica_ids() -> list[int]:
        status, ids, _ = read_ids(replica, "code")
        assert status == 200, status
        return ids

    assert len(retry_step(read_replica_ids)) == 120
    write_object(store, "bucket", head_key, old_head)
    restart_node(owner, nodes)
    version = retry_step(write_rows, owner, "code", range(1000, 1001))
    time.sleep(3)
    results = [read_ids(node, "code") for node in nodes * 20]
    stale = [actual for status, ids, actual in results if status == 200 and 1000 not in ids]
    print({status for status, *_ in results}, file=sys.stderr)
    return f"{len(stale)} of 40 strong queries lack version {version}, and state {set(stale)}" if stale else None


run_check(check_replica)
