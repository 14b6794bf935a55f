#!/usr/bin/env python3
"""One API key's unpolled writes make a node refuse the writes of every other key. A tenant sends 200 one-row writes a
second with `Prefer: respond-async`, within its key's rate limit, and does not fetch their `Location`. Each keeps a
forwarding connection for 9.5 s, and that budget has no share by key. Another key's writes through the same node then get
a 429 on an idle cluster. In the control, the first tenant polls its writes, at the same rate.
"""

import hashlib
import http.client
import itertools
import json
import resource
import threading
import time
from collections import Counter
from urllib.parse import urljoin

from harness import Cluster, Server, run_check, wait_until

WRITES_PER_SECOND = 200
CONNECTION_COUNT = 50
LOAD_SECONDS = 25
OPEN_FILE_COUNT = 16_384
FAILED_SHARE_MAX = 0.05
KEY_SETTINGS: dict[str, dict[str, object]] = {
    "noisy": {
        "namespace_prefixes": ["noisy-"],
        "permissions": ["read", "write"],
        "requests_per_second": 2 * WRITES_PER_SECOND,
    },
    "quiet": {"namespace_prefixes": ["quiet-"], "permissions": ["read", "write"]},
    "admin": {"namespace_prefixes": [""], "permissions": ["admin"]},
}


def build_headers(key: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {key}"}


def count_forwarded_requests(node: Server) -> float:
    lines = node.send_request("GET", "/metrics", headers=build_headers("admin"))[1].decode().splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith("coldtier_forwarded_requests_total "))


def is_balanced(node: Server, node_count: int) -> bool:
    status = node.send_request("GET", "/admin/status", headers=build_headers("admin"))[1]["node"]
    return status["is_balanced"] and len(status["members"]) == node_count


def create_owned_namespace(owner: Server, key: str) -> str:
    for index in range(200):
        namespace, forwarded_count = f"{key}-{index}", count_forwarded_requests(owner)
        assert owner.send_write(namespace, {"upsert_rows": [{"id": 0}]}, headers=build_headers(key))[0] == 200
        if count_forwarded_requests(owner) == forwarded_count:
            return namespace
    raise RuntimeError(f"the node at port {owner.port} owns none of 200 namespaces")


def check_isolation(cluster: Cluster, is_control: bool) -> str | None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (OPEN_FILE_COUNT, OPEN_FILE_COUNT))
    keys = [
        {"name": key, "sha256": hashlib.sha256(key.encode()).hexdigest()} | settings
        for key, settings in KEY_SETTINGS.items()
    ]
    (key_path := cluster.directory / "keys.json").write_text(json.dumps({"keys": keys}))
    cluster.start_store()
    entry_node, owner, _ = nodes = cluster.start_nodes(3, [f"--api-keys-file={key_path}"])
    assert wait_until(lambda: all(is_balanced(node, len(nodes)) for node in nodes))
    time.sleep(1)
    noisy_namespace, quiet_namespace = (create_owned_namespace(owner, key) for key in ("noisy", "quiet"))
    row_ids, noisy_counts, start_time = itertools.count(1), Counter[int](), time.monotonic()

    def send_noisy_writes() -> None:
        connection = http.client.HTTPConnection("127.0.0.1", entry_node.port, timeout=60)
        headers = build_headers("noisy") | {"Prefer": "respond-async, return=representation"}
        while (row_id := next(row_ids)) < WRITES_PER_SECOND * LOAD_SECONDS:
            time.sleep(max(0.0, start_time + row_id / WRITES_PER_SECOND - time.monotonic()))
            path = f"/v2/namespaces/{noisy_namespace}"
            connection.request("POST", path, json.dumps({"upsert_rows": [{"id": row_id}]}), headers)
            (response := connection.getresponse()).read()
            while is_control and response.status == 202:
                path = urljoin(path, response.getheader("Location"))
                connection.request("GET", path, headers=headers)
                (response := connection.getresponse()).read()
            noisy_counts[response.status] += 1

    for _ in range(CONNECTION_COUNT):
        threading.Thread(target=send_noisy_writes, daemon=True).start()
    write_count, errors = 0, []
    while time.monotonic() < start_time + LOAD_SECONDS:
        status, body = entry_node.send_write(quiet_namespace, {"upsert_rows": [{"id": 1}]}, headers=build_headers("quiet"))
        write_count += 1
        errors += [(status, body)] * (status != 200)
        time.sleep(0.2 if status == 200 else 0.28)
    print(f"statuses of the first key: {dict(noisy_counts)}; {len(errors)} of {write_count} writes of the other key failed")
    time.sleep(0.5)
    if len(errors) > FAILED_SHARE_MAX * write_count:
        return f"{len(errors)} of {write_count} writes of another API key failed, the first with {errors[0]}"
    return None


if __name__ == "__main__":
    run_check(check_isolation)
