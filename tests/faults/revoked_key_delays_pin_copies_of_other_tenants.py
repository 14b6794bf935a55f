"""One tenant revokes its encryption key during an export. The pins of another tenant then end when their owner alone fails.

The successor cannot decrypt the copy of the first tenant's pin, so the owner's single loop of copies backs off to 30 s,
and new pins do not wake it. `--control` leaves the key in place.
"""

import base64
import json
import time

from harness import Cluster, run_check
from peer_proxy import find_owned_namespace, wait_until_balanced

BACKOFF_SECONDS, PIN_AGE_SECONDS = 34, 10


def check_pins(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    key_file = cluster.directory / "keys.json"
    key_file.write_text(json.dumps({"tenant": base64.b64encode(b"k" * 32).decode()}))
    nodes = cluster.start_nodes(3, [f"--encryption-key-file={key_file}"])
    wait_until_balanced(nodes)
    owner, entry_node = nodes[:2]
    encrypted, plain = find_owned_namespace(owner, "encrypted"), find_owned_namespace(owner, "plain")
    encryption = {"mode": "customer-managed", "key_name": "file:tenant"}
    assert owner.send_write(encrypted, {"upsert_rows": [{"id": 1}], "encryption": encryption})[0] == 200
    assert owner.send_write(plain, {"upsert_rows": [{"id": 1}]})[0] == 200
    if not is_control:
        key_file.write_text("{}")
    # The owner uses the key for up to 5 more minutes.
    assert owner.send_request("POST", f"/v2/namespaces/{encrypted}/pin_snapshot", {})[0] == 200
    time.sleep(BACKOFF_SECONDS)
    status, pin = entry_node.send_request("POST", f"/v2/namespaces/{plain}/pin_snapshot", {})
    assert status == 200, pin
    assert entry_node.send_write(plain, {"upsert_rows": [{"id": 2}]})[0] == 200
    path = f"/v2/namespaces/{plain}/query_snapshot?snapshot_version={pin['snapshot_version']}"
    query = {"rank_by": ["id", "asc"], "limit": 10}
    for _ in range(PIN_AGE_SECONDS):
        assert entry_node.send_request("POST", path, query)[0] == 200
        time.sleep(1)
    owner.stop_process()
    time.sleep(8)
    status, response = entry_node.send_request("POST", path, query)
    if status != 200 or response["rows"] != [{"id": 1}]:
        return f"a pin that was in use for {PIN_AGE_SECONDS} s got {status} after only its owner failed: {response}"
    return None


run_check(check_pins)
