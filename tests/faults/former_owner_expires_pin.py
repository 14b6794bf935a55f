"""Promise: a pin ends only at a deletion, a purge or a move. A node that cannot reach its owner answers 503.

Trigger: the owner cannot read the routing map, and is evicted. A client pins a snapshot on the next owner, and then
queries it through the former one, which still has its old map.
Control: the query goes through the next owner.
"""

import time
from typing import Any

from harness import Cluster, run_check, wait_until


def check_pin(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    former_owner, node, _ = cluster.start_nodes(3)
    names = [f"namespace-{index}" for index in range(24)]

    def send_post(path: str, body: Any = None) -> Any:
        """Repeats the request to `node` until it succeeds."""
        deadline = time.monotonic() + 60
        while (response := node.send_request("POST", f"/v2/namespaces/{path}", body))[0] != 200:
            assert time.monotonic() < deadline, f"{path} still gets {response}"
            time.sleep(0.05)
        return response[1]

    def write_rows() -> None:
        for name in names:
            send_post(name, {"upsert_rows": [{"id": 1}]})

    assert wait_until(lambda: node.send_request("GET", "/admin/status")[1]["node"]["is_balanced"], 60)
    write_rows()
    cluster.set_faults([{"kind": {"type": "outage"}, "access_key_id": "node-0", "key_contains": "map/"}])
    assert wait_until(lambda: len(node.send_request("GET", "/admin/status")[1]["node"]["members"]) == 2, 60)
    write_rows()
    versions = [send_post(f"{name}/pin_snapshot")["snapshot_version"] for name in names]
    write_rows()
    for name, version in zip(names, versions, strict=True):
        path, query = (
            f"/v2/namespaces/{name}/query_snapshot?snapshot_version={version}",
            {"rank_by": ["id", "asc"], "top_k": 1},
        )
        status, response = (node if is_control else former_owner).send_request("POST", path, query)
        if status == 410 and node.send_request("POST", path, query)[0] == 200:
            return f"the former owner answered {response}, while the pin exists"
    return None


run_check(check_pin)
