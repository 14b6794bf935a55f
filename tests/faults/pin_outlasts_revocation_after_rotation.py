"""A pin from before a key rotation serves its rows although its key is revoked, for as long as the client uses it.
`as_of` of the same snapshot is a 403. The control revokes the key without a rotation.
"""

import time

from harness import Cluster, run_check
from kms_support import MockKms, build_encryption
from operator_support import write_rows
from tenant_support import require_success

LIFETIME_SECONDS = 2
QUERY = {"rank_by": ["id", "asc"], "top_k": 1, "include_attributes": True}


def check_pin(cluster: Cluster, is_control: bool) -> str | None:
    kms = MockKms()
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, [*kms.options, f"--encryption-key-lifetime={LIFETIME_SECONDS}s"])
    write_rows(node, "code", range(100), encryption=build_encryption("first"))
    version = require_success(node.send_request("POST", "/v2/namespaces/code/pin_snapshot", {}))["snapshot_version"]
    require_success(node.send_write("code", {"deletes": list(range(100))}))
    if not is_control:
        require_success(
            node.send_request("PATCH", "/v1/namespaces/code/metadata", {"encryption": build_encryption("second")})
        )
    kms.modes["first"] = "disabled"
    for _ in range(10):
        time.sleep(LIFETIME_SECONDS)
        status, body = node.send_request("POST", f"/v2/namespaces/code/query_snapshot?snapshot_version={version}", QUERY)
    assert node.send_request("POST", f"/v2/namespaces/code/query?as_of={version}", QUERY)[0] == 403
    return f"10 key lifetimes after the revocation, the pin returns {body['rows']}" if status == 200 else None


run_check(check_pin)
