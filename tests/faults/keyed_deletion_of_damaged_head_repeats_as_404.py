"""The keyed repeat of an applied deletion succeeds.

Trigger: a keyed `DELETE` replaces a corrupt head, and the store's response to that swap is lost.
Cause: engine/lifecycle/damaged_head.rs does not resolve an unknown outcome, and stores the receipt only in a second
swap, so the repeat finds a tombstone without a receipt. The control leaves the head intact.
"""

import re

from harness import Cluster, run_check


def check_keyed_deletion_succeeds(cluster: Cluster, is_control: bool) -> str | None:
    store = cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    assert node.send_write("repo", {"upsert_rows": [{"id": 1}]})[0] == 200
    node.stop_process()
    (head_key,) = re.findall(r"<Key>(\w+/repo/head)</Key>", store.send_request("GET", "/bucket?list-type=2")[1].decode())
    if not is_control:
        assert store.send_request("PUT", f"/bucket/{head_key}", bytes(100))[0] == 200
    node.start_process()
    node.wait_until_ready()
    kind = {"type": "drop_response"}
    cluster.set_faults([{"kind": kind, "operations": ["put"], "key_contains": head_key, "remaining_count": 1}])
    headers = {"Idempotency-Key": "deletion"}
    statuses = [node.send_request("DELETE", "/v2/namespaces/repo", headers=headers)[0] for _ in range(2)]
    return None if statuses[1] == 200 else f"expected a 200 for the repeat, got statuses {statuses}"


run_check(check_keyed_deletion_succeeds)
