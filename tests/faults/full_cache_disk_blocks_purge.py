"""Promise: a full cache disk costs only time, and a purge removes deleted rows from the disks of running nodes.

Trigger: writes to the cache directory fail with ENOSPC.
"""

import base64
import os

from harness import Cluster, run_check, wait_until
from storage_faults import DiskFaults


def check_rows_are_erased(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    disk = DiskFaults(cluster.directory)
    node = cluster.start_node(environment=disk.environment)
    node.wait_until_ready()
    rows = [{"id": index, "value": base64.b64encode(b"SECRET" + os.urandom(1000)).decode()} for index in range(2000)]
    assert node.send_write("repo", {"schema": {"value": "bytes"}, "upsert_rows": rows})[0] == 200
    assert node.send_write("other", {"upsert_rows": [{"id": 1}]})[0] == 200
    assert node.send_query("repo", {"rank_by": ["id", "asc"], "top_k": 2000, "include_attributes": True})[0] == 200

    def count_cached_rows() -> int:
        return (cluster.directory / "node-0/blocks/blocks.data").read_bytes().count(b"SECRET")

    assert wait_until(lambda: count_cached_rows() > 1900)
    if not is_control:
        disk.set_fault(disk.FULL, str(cluster.directory / "node-0/"))
    assert node.send_request("DELETE", "/v2/namespaces/repo")[0] == 200
    responses = [node.send_request("POST", f"/v2/namespaces/{name}/purge") for name in ("repo", "repo", "other")]
    if all(status == 200 for status, _ in responses) and count_cached_rows() == 0:
        return None
    return f"{count_cached_rows()} deleted rows are on the disk after the purges of repo, repo and other: {responses}"


run_check(check_rows_are_erased)
