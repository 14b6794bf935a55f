"""Promise G5: after a successful purge, neither the bucket nor a cache disk has the deleted data.

Trigger: a `patch_by_filter` of 60 MB is running during the deletion and the purge. There is no fault.
The deleted row is recent, so the purge is quick. The control waits for the patch first.
"""

import base64
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_check

MARKER = b"deleted-row-marker"


def find_marker_files(cluster: Cluster) -> list[str]:
    paths = [path for path in cluster.directory.rglob("*") if path.is_file()]
    return [str(path.relative_to(cluster.directory)) for path in paths if MARKER in path.read_bytes()]


def check_purge_during_patch(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    (node,) = cluster.start_nodes(1)
    schema = {"data": "bytes", "text": {"type": "string", "full_text_search": True, "regex": True}}
    rows = [{"id": row_id, "revision": 1, "text": os.urandom(2000).hex(" ", 4)} for row_id in range(14000)]
    response = node.send_write("repo", {"schema": schema, "upsert_rows": rows[:1000]})
    for start in range(1000, len(rows), 1000):
        assert response[0] == 200, response
        response = node.send_write("repo", {"upsert_rows": rows[start : start + 1000]})
    time.sleep(12)
    recent_row = {"id": 99999, "revision": 1, "data": base64.b64encode(MARKER + os.urandom(200_000)).decode()}
    assert node.send_write("repo", {"upsert_rows": [recent_row]})[0] == 200
    assert find_marker_files(cluster)
    started_at = time.monotonic()
    body = {"patch_by_filter": {"filters": ["revision", "Eq", 1], "patch": {"revision": 2}}}
    patch = ThreadPoolExecutor().submit(node.send_write, "repo", body)
    if is_control:
        patch.result()
    time.sleep(1)
    deletion = node.send_write("repo", {"deletes": [recent_row["id"]]})
    print(f"{time.monotonic() - started_at:.1f} s: deletion {deletion}")
    purge = node.send_request("POST", "/v2/namespaces/repo/purge")
    print(f"{time.monotonic() - started_at:.1f} s: purge {purge}")
    assert deletion[0] == purge[0] == 200
    print(f"files with the row directly after the purge: {find_marker_files(cluster)}")
    patch_response = patch.result()
    print(f"{time.monotonic() - started_at:.1f} s: patch {patch_response}")
    time.sleep(10)
    paths = find_marker_files(cluster)
    return f"the purge got 200, but 10 s after the patch ended the deleted row is in {paths}" if paths else None


run_check(check_purge_during_patch)
