"""Promise: a failed cache disk fails no write.

Trigger: the disk is full before a write that is staged in scratch files, or with --late once its rows are staged.
With --slow, it is not full, but works for only 25 ms in every 2 s. The options can be combined.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from harness import Cluster, Server, run_check, wait_until
from storage_faults import DiskFaults, build_upsert

ROW_COUNT, PAYLOAD_LENGTH = 5200, 20_000


def get_scratch_bytes(node: Server) -> int:
    byte_count = 0
    for path in Path(f"/proc/{node.process.pid}/fd").iterdir():
        with suppress(OSError):
            byte_count += path.stat().st_size if "coldtier-scratch" in os.readlink(path) else 0
    return byte_count


def check_write(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    disk = DiskFaults(cluster.directory)
    node = cluster.start_node(environment=disk.environment)
    node.wait_until_ready()
    write = build_upsert(0, ROW_COUNT, PAYLOAD_LENGTH)
    # The build writes the keys of this index to another scratch file.
    write["schema"]["payload"]["filterable"] = True
    with ThreadPoolExecutor() as pool:
        response = pool.submit(node.send_write, "a", write)
        if "--late" in sys.argv:
            wait_until(lambda: response.done() or get_scratch_bytes(node) > 1.02 * ROW_COUNT * PAYLOAD_LENGTH)
        if "--slow" in sys.argv:
            while not (is_control or response.done()):
                disk.set_fault(disk.HANGING, "coldtier-scratch")
                time.sleep(2)
                disk.clear_fault()
                time.sleep(0.025)
        elif not is_control:
            disk.set_fault(disk.FULL, "coldtier-scratch")
    status, body = response.result()
    if status != 200:
        return f"the write got status {status}: {body}"
    for row in write["upsert_rows"][::500]:
        query = {"filters": ["payload", "Eq", row["payload"]], "top_k": 2, "include_attributes": True}
        if node.send_query("a", query)[1]["rows"] != [row]:
            return f"row {row['id']} differs"
    return None


run_check(check_write)
