"""Promise: a hanging cache disk fails no write.

Trigger: the scratch files hang before a patch of 4 MB of rows, or with --partial before a partial patch of 16 MB.
"""

import sys

from harness import Cluster, run_check
from storage_faults import DiskFaults, build_upsert


def check_patch(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    disk = DiskFaults(cluster.directory)
    node = cluster.start_node(environment=disk.environment)
    node.wait_until_ready()
    is_partial = "--partial" in sys.argv
    assert node.send_write("a", build_upsert(0, 800 if is_partial else 200, 20_000))[0] == 200
    if not is_control:
        disk.set_fault(disk.HANGING, "coldtier-scratch")
    patch = {"filters": ["id", "Gte", 0], "patch": {"revision": 2}}
    status, body = node.send_write("a", {"patch_by_filter": patch, "patch_by_filter_allow_partial": is_partial})
    return None if status == 200 else f"the patch got status {status}: {body}"


run_check(check_patch)
