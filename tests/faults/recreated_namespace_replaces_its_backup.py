"""Promise: a backup survives the loss of the store.

Trigger: one of two buckets loses all its objects, and further upserts create its namespaces again.
The backup refuses a new head only until its sequence passes that of the copied head, and then replaces the copy.
Control: no bucket loses an object.
"""

import contextlib
import re
import subprocess

from harness import Cluster, Server, run_check

NAMESPACES = [f"n{index}" for index in range(8)]
ROW_COUNT, SAVE_COUNT = 3000, 20


def count_rows_in_backup(node: Server, namespace: str) -> int:
    path = f"/v2/namespaces/restored-{namespace}/restore_from_backup"
    status, body = node.send_request("POST", path, {"source_namespace": namespace})
    assert status == 200, (status, body)
    return int(body["row_count"])


def check_backup_after_bucket_loss(cluster: Cluster, is_control: bool) -> str | None:
    store = cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, ["--store=s3://first", "--store=s3://second", "--backup-store=s3://backup"])
    for namespace in NAMESPACES:
        assert node.send_write(namespace, {"upsert_rows": [{"id": index} for index in range(ROW_COUNT)]})[0] == 200
    backup_command = [cluster.binary, "backup", f"--url={node.url}"]
    subprocess.run(backup_command, check=True, capture_output=True)

    if not is_control:
        for key in re.findall("<Key>(.*?)</Key>", store.send_request("GET", "/second?list-type=2")[1].decode()):
            store.send_request("DELETE", f"/second/{key}")
    node.send_request("POST", "/admin/drop-caches")
    for namespace in NAMESPACES:
        for index in range(SAVE_COUNT):
            node.send_write(namespace, {"upsert_rows": [{"id": index, "is_saved": True}]})
    # A backup that refuses the new heads never becomes complete.
    with contextlib.suppress(subprocess.TimeoutExpired):
        subprocess.run(backup_command, capture_output=True, timeout=30)

    row_counts = [count_rows_in_backup(node, namespace) for namespace in NAMESPACES]
    return None if set(row_counts) == {ROW_COUNT} else f"expected {ROW_COUNT} rows in each copy, got {row_counts}"


run_check(check_backup_after_bucket_loss)
