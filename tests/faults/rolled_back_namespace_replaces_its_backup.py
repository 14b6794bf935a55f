"""Promise: the backup keeps the commits that the primary store has lost.

Trigger: a head is replaced by an earlier version of itself, as in a rollback of the bucket, and upserts continue.
Its sequence soon passes that of the copied head.
Control: the head is not replaced.
"""

import contextlib
import re
import subprocess

from harness import Cluster, run_check

ROW_COUNT, SAVE_COUNT = 3000, 20


def check_backup_after_rollback(cluster: Cluster, is_control: bool) -> str | None:
    store = cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, ["--backup-store=s3://backup"])
    assert node.send_write("a", {"upsert_rows": [{"id": 0}]})[0] == 200
    (head_key,) = re.findall("<Key>([^<]*/a/head)</Key>", store.send_request("GET", "/bucket?list-type=2")[1].decode())
    earlier_head = store.send_request("GET", f"/bucket/{head_key}")[1]
    assert node.send_write("a", {"upsert_rows": [{"id": index} for index in range(ROW_COUNT)]})[0] == 200
    backup_command = [cluster.binary, "backup", f"--url={node.url}"]
    subprocess.run(backup_command, check=True, capture_output=True)

    if not is_control:
        assert store.send_request("PUT", f"/bucket/{head_key}", earlier_head)[0] == 200
    node.send_request("POST", "/admin/drop-caches")
    for index in range(SAVE_COUNT):
        node.send_write("a", {"upsert_rows": [{"id": index, "is_saved": True}]})
    # A backup that refuses the new head never becomes complete.
    with contextlib.suppress(subprocess.TimeoutExpired):
        subprocess.run(backup_command, capture_output=True, timeout=30)

    status, body = node.send_request("POST", "/v2/namespaces/restored/restore_from_backup", {"source_namespace": "a"})
    assert status == 200, (status, body)
    return None if body["row_count"] == ROW_COUNT else f"expected {ROW_COUNT} rows in the copy, got {body['row_count']}"


run_check(check_backup_after_rollback)
