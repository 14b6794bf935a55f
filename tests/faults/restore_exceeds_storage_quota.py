"""A restore is accepted beyond `max_stored_bytes`. Its quota check adds 0 bytes instead of the size of the restore point,
so it passes whenever the key's current total is within the quota. The script deletes a namespace of 88% of the quota,
writes another of that size, waits until the usage is current, and restores the first. `--control` adds the same bytes by
a branch, which is refused.
"""

import base64
import hashlib
import json
import random
import time
from typing import Any

from harness import Cluster, Server, run_check, wait_until

API_KEY = "key-of-this-test"
QUOTA_BYTES = 1_000_000
ROW_COUNT = 900
# Over two values of --usage-interval, and the lifetime of a node's cached total.
USAGE_DELAY_SECONDS = 4


def call_route(node: Server, method: str, path: str, body: Any = None) -> tuple[int, Any]:
    return node.send_request(method, path, body, headers={"Authorization": f"Bearer {API_KEY}"})


def get_usage(node: Server) -> dict[str, int]:
    return call_route(node, "GET", "/v1/usage")[1]


def wait_for_row_count(node: Server, row_count: int) -> None:
    assert wait_until(lambda: get_usage(node).get("row_count") == row_count), get_usage(node)
    time.sleep(USAGE_DELAY_SECONDS)


def check_quota(cluster: Cluster, is_control: bool) -> str | None:
    key = {"name": "test", "sha256": hashlib.sha256(API_KEY.encode()).hexdigest(), "max_stored_bytes": QUOTA_BYTES}
    key |= {"namespace_prefixes": ["acme-"], "permissions": ["read", "write"]}
    key_file = cluster.directory / "keys.json"
    key_file.write_text(json.dumps({"keys": [key]}))
    cluster.start_store("instant")
    [node] = cluster.start_nodes(1, [f"--api-keys-file={key_file}", "--usage-namespace=usage", "--usage-interval=1s"])
    rows = [{"id": index, "text": base64.b64encode(random.randbytes(750)).decode()} for index in range(ROW_COUNT)]
    write = {"upsert_rows": rows, "schema": {"text": {"type": "string", "filterable": False}}}

    status, response = call_route(node, "POST", "/v2/namespaces/acme-first", write)
    assert status == 200, (status, response)
    assert call_route(node, "DELETE", "/v2/namespaces/acme-first")[0] == 200
    wait_for_row_count(node, 0)
    assert call_route(node, "POST", "/v2/namespaces/acme-second", write)[0] == 200
    wait_for_row_count(node, ROW_COUNT)

    if is_control:
        status, _ = call_route(node, "POST", "/v2/namespaces/acme-first", {"branch_from_namespace": "acme-second"})
    else:
        body = {"as_of": response["snapshot_version"]}
        status, _ = call_route(node, "POST", "/v2/namespaces/acme-first/restore", body)
    assert status in (200, 403), status
    time.sleep(USAGE_DELAY_SECONDS)
    stored_bytes = get_usage(node)["stored_bytes"]
    if stored_bytes <= QUOTA_BYTES:
        return None
    return f"the restore got {status} and stored_bytes is {stored_bytes}, expected a 403 and at most {QUOTA_BYTES}"


run_check(check_quota)
