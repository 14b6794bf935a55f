#!/usr/bin/env python3
"""Tiny writes whose 202 is never polled take a node beyond its memory bound. A client sends one-row writes with `Prefer:
respond-async` on four connections, and does not fetch their `Location`. Each 202 frees its connection, while the node
keeps the prepared attempt (about 70 KB) until its deadline, and the task for 75 s. Only the 40 bytes of the body count
against a budget, so nothing refuses further ones. The control polls each write.
"""

import http.client
import itertools
import json
import os
import threading
import time
from collections import Counter
from pathlib import Path
from urllib.parse import urljoin

from harness import Cluster, Server, run_check

CACHE_MIB = 64
RESIDENT_MIB_MAX = CACHE_MIB + 512
# The load stops here, to protect the machine.
RESIDENT_MIB_LIMIT = 2 * RESIDENT_MIB_MAX
CONNECTION_COUNT = 4
NAMESPACE_COUNT = 200
LOAD_SECONDS = 25
PREFER_HEADER = {"Prefer": "respond-async, return=representation"}


def read_resident_mib(node: Server) -> int:
    page_count = int(Path(f"/proc/{node.process.pid}/statm").read_text().split()[1])
    return page_count * os.sysconf("SC_PAGE_SIZE") >> 20


def check_memory_bound(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store(profile="instant")
    (node,) = cluster.start_nodes(1, [f"--memory-cache-size={CACHE_MIB}MiB"])
    for index in range(NAMESPACE_COUNT):
        assert node.send_write(f"ns{index}", {"upsert_rows": [{"id": 0, "state": "new"}]})[0] == 200
    row_ids, status_counts, is_stopping = itertools.count(1), Counter[int](), threading.Event()

    def send_writes() -> None:
        connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=60)
        while not is_stopping.is_set():
            row_id = next(row_ids)
            path = f"/v2/namespaces/ns{row_id % NAMESPACE_COUNT}"
            connection.request("POST", path, json.dumps({"upsert_rows": [{"id": row_id, "state": "new"}]}), PREFER_HEADER)
            (response := connection.getresponse()).read()
            while is_control and response.status == 202:
                path = urljoin(path, response.getheader("Location"))
                connection.request("GET", path)
                (response := connection.getresponse()).read()
            status_counts[response.status] += 1

    for _ in range(CONNECTION_COUNT):
        threading.Thread(target=send_writes, daemon=True).start()
    deadline, peak_mib = time.monotonic() + LOAD_SECONDS, 0
    while time.monotonic() < deadline and peak_mib < RESIDENT_MIB_LIMIT:
        peak_mib = max(peak_mib, read_resident_mib(node))
        time.sleep(0.1)
    is_stopping.set()
    summary = f"the node had {peak_mib} MiB (bound: {RESIDENT_MIB_MAX} MiB); statuses: {dict(status_counts)}"
    print(summary)
    time.sleep(0.5)
    return summary if peak_mib > RESIDENT_MIB_MAX else None


if __name__ == "__main__":
    run_check(check_memory_bound)
