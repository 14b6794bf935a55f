"""One API key's copies delay the copies of all other keys by a minute. The copy queue is meant to let API keys take
turns, but each copy runs in a spawned task without its ticket, so all have the key 0 and the queue is first in, first
out. A tenant starts 3,000 asynchronous copies of 600 KB in about 3 s. Another key's one copy of 600 KB takes 0.6 s on an
idle node, and has a time of 11 s. `--synchronous` sends 900 ordinary copies instead. The control waits until the first
tenant's last copy has finished.
"""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import Cluster, run_check, wait_until
from tenant_support import build_headers, require_success, start_nodes, write_key_file

DURATION_SECONDS_MAX = 5


def check_copy(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    (node,) = start_nodes(cluster, 1, [write_key_file(cluster, {"busy": {}, "other": {}})])
    schema = {"text": {"type": "string", "filterable": False}}
    for key in ("busy", "other"):
        rows = [{"id": row_id, "text": random.randbytes(500).hex()} for row_id in range(1100)]
        require_success(
            node.send_write(f"{key}-source", {"upsert_rows": rows, "schema": schema}, headers=build_headers(key))
        )
    is_synchronous = "--synchronous" in sys.argv
    copy_count, suffix = (900, "") if is_synchronous else (3000, "/async")

    def start_copy(index: int) -> tuple[int, Any]:
        path, body = f"/v2/namespaces/busy-{index}{suffix}", {"copy_from_namespace": "busy-source"}
        return node.send_request("POST", path, body, headers=build_headers("busy"))

    def has_last_copy() -> bool:
        return (
            node.send_request("GET", f"/v2/namespaces/busy-{copy_count - 1}/metadata", headers=build_headers("busy"))[0]
            == 200
        )

    pool = ThreadPoolExecutor(copy_count if is_synchronous else 100)
    futures = [pool.submit(start_copy, index) for index in range(copy_count)]
    if is_synchronous:
        time.sleep(1)
    else:
        pool.shutdown()
    if is_control and futures[-1].result()[0] in (200, 202):
        assert wait_until(has_last_copy, 120), "the last copy has not finished after 120 s"

    started_at = time.monotonic()
    status, body = node.send_write(
        "other-copy", {"copy_from_namespace": "other-source"}, headers=build_headers("other"), timeout=120
    )
    duration_seconds = time.monotonic() - started_at
    if status == 200 and duration_seconds <= DURATION_SECONDS_MAX:
        return None
    error = "" if status == 200 else f" {body}"
    outcome = f"another key's copy gets HTTP {status}{error} after {duration_seconds:.1f} s"
    return f"{outcome}, expected a 200 within {DURATION_SECONDS_MAX} s"


run_check(check_copy)
