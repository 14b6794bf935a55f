"""`namespace.operations()` of the tested TypeScript SDK 2.17.1 gets a 404 `no route`, which the SDK raises as the
`NotFoundError` of an absent namespace, and the result of `namespace.operation(token)` lacks the required fields `token`
and `type`. docs/compatibility.md lists neither. The script sends the requests of those two methods. A 400 that names the
unsupported feature passes. --control sends only the request of `pollCopyFrom`.
"""

from harness import Cluster, run_check


def check_operation_routes(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    [node] = cluster.start_nodes(1)
    assert node.send_write("source", {"upsert_rows": [{"id": 1}]})[0] == 200
    token = node.send_request("POST", "/v2/namespaces/copy/async", {"copy_from_namespace": "source"})[1]["token"]
    path = "/v1/namespaces/copy/operations"
    assert node.send_request("GET", f"{path}/{token}?stainless_overload=pollCopyFrom")[0] == 200
    if is_control:
        return None
    violations = []
    status, response = node.send_request("GET", path)
    if status not in (200, 400):
        violations.append(f"operations() got {status}: {response['error']}")
    status, response = node.send_request("GET", f"{path}/{token}")
    if status == 200 and (missing_fields := sorted({"token", "type"} - response.keys())):
        violations.append(f"operation(token) lacks {missing_fields}")
    return "; ".join(violations) or None


if __name__ == "__main__":
    run_check(check_operation_routes)
