"""Promise: a missing head is a 500, and a namespace that is created again has higher versions.

Trigger: another tool deletes a head that an earlier release wrote, before its next write or sweep.
With `--tombstone`, it deletes the tombstone of a deleted namespace instead.
Cause: engine/markers.rs `is_head_expected` needs a confirmed marker. Releases 0.1.0 and 0.2.0 leave that marker
empty, and a deleted namespace has none. The control leaves the head in place.
COLDTIER_OLD_BINARY names either release.
"""

import os
import re
import sys

from harness import Cluster, run_check

WRITE = {"upsert_rows": [{"id": 1}]}


def check_missing_head_is_detected(cluster: Cluster, is_control: bool) -> str | None:
    store = cluster.start_store("instant")
    is_tombstone = "--tombstone" in sys.argv
    (node,) = cluster.start_nodes(1, binary=None if is_tombstone else os.environ["COLDTIER_OLD_BINARY"])
    for _ in range(3):
        status, body = node.send_write("repo", WRITE)
        assert status == 200, (status, body)
    last_version = body["snapshot_version"]
    if is_tombstone:
        assert node.send_request("DELETE", "/v2/namespaces/repo")[0] == 200
    node.stop_process()
    (head_key,) = re.findall(r"<Key>(\w+/repo/head)</Key>", store.send_request("GET", "/bucket?list-type=2")[1].decode())
    if not is_control:
        assert store.send_request("DELETE", f"/bucket/{head_key}")[0] == 204
    node.command[0] = cluster.binary
    node.start_process()
    node.wait_until_ready()

    status, body = node.send_write("repo", WRITE)
    assert status in (200, 500), (status, body)
    if status == 200 and body["snapshot_version"] <= last_version:
        return f"expected a 500 or a version above {last_version}, got version {body['snapshot_version']}"
    return None


run_check(check_missing_head_is_detected)
