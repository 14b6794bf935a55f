"""Promise: `DELETE` removes every listing marker of its name.

Trigger: the connection of a marker's PUT breaks, and the store applies that PUT after the namespace's deletion.
Cause: nothing fences the PUT of engine/lifecycle/mod.rs `store_marker`, and engine/listing.rs reads no head.
The name stays listed until the collection. The control delays no PUT.
"""

import time

from harness import Cluster, run_check


def check_name_is_unlisted(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    if not is_control:
        kind = {"type": "late_write", "delay_ms": 4000}
        cluster.set_faults([{"kind": kind, "operations": ["put"], "key_contains": "repo!0", "remaining_count": 1}])
    assert node.send_write("repo", {"upsert_rows": [{"id": 1}]})[0] == 200
    assert node.send_request("DELETE", "/v2/namespaces/repo")[0] == 200
    time.sleep(6)
    status, body = node.send_request("GET", "/v1/namespaces")
    assert status == 200, (status, body)
    return f"expected no namespace, got {body}" if body["namespaces"] else None


run_check(check_name_is_unlisted)
