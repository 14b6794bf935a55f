#!/usr/bin/env python3
"""A bucket's outage fails only its own namespaces, their branches, striped namespaces, listings and purges.

Trigger: the bucket after that of the namespace and its branch is unreachable. The control leaves it reachable.
"""

from harness import Cluster, run_check
from operator_support import BACKUP_OPTIONS, list_keys, wait_for_backup, write_rows

BUCKETS = ["data0", "data1", "data2"]


def check_restore_succeeds(cluster: Cluster, is_control: bool) -> str | None:
    store = cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, [*BACKUP_OPTIONS, "--store=" + ",".join(f"s3://{bucket}" for bucket in BUCKETS)])
    for index in range(20):
        write_rows(node, f"name-{index}", range(1))
    source, branch = [key.split("/")[1] for key in list_keys(store, "data1") if key.endswith("/head")][:2]
    write_rows(node, source, range(3000), payload_length=1000)
    assert node.send_write(branch, {"branch_from_namespace": {"source_namespace": source, "replace": True}})[0] == 200
    write_rows(node, source, range(1))
    wait_for_backup(cluster, node)
    cluster.set_faults([] if is_control else [{"kind": {"type": "outage"}, "bucket": "data2"}])
    write_rows(node, source, range(1))
    status, body = node.send_request("POST", f"/v2/namespaces/{source}/restore_from_backup", {})
    return None if status == 200 else f"the restore of a namespace in data1 gives {status}: {body}"


run_check(check_restore_succeeds)
