"""Promise: a listing has every namespace, and a purge deletes every orphan.

Trigger: a proxy omits keys from valid listings, as MinIO does while it has no free file descriptor.
By default it omits a listing marker. With `--purge` it omits a segment that no head names.
Cause: engine/listing.rs and engine/maintenance/erasure.rs `list_stored_keys` have only the listing as evidence.
The control omits no key.
"""

import re
import sys

from harness import Cluster, Server, run_check
from setup_steps import retry_step
from storage_faults import ProxiedRequest, Response, build_upsert, start_store_proxy

SEGMENT_PATTERN = r"\w+/repo/\d+-\w+"


def start_proxy(cluster: Cluster, omitted_pattern: str, is_control: bool) -> dict[str, str]:
    """Returns the environment of a node whose listings lack the keys that match `omitted_pattern`."""

    def handle_request(request: ProxiedRequest) -> Response:
        status, headers, body = request.forward_request()
        if "list-type=2" in request.path and not is_control:
            body = re.sub(rf"<Contents><Key>{omitted_pattern}</Key>.*?</Contents>".encode(), b"", body)
            body = re.sub(rb"<KeyCount>\d+", b"<KeyCount>%d" % body.count(b"<Contents>"), body)
        return status, headers, body

    return {"AWS_ENDPOINT_URL": start_store_proxy(cluster.start_store("instant"), handle_request)}


def list_segment_keys(store: Server) -> list[str]:
    return re.findall(f"<Key>({SEGMENT_PATTERN})</Key>", store.send_request("GET", "/bucket?list-type=2")[1].decode())


def check_namespace_is_listed(cluster: Cluster, is_control: bool) -> str | None:
    node = cluster.start_node(environment=start_proxy(cluster, r"x\w+/repo!0", is_control))
    node.wait_until_ready()
    for name in ("other", "repo"):
        assert node.send_write(name, build_upsert(0, 1))[0] == 200
    status, body = node.send_request("GET", "/v1/namespaces")
    assert status in (200, 503), (status, body)
    return f"expected 2 namespaces or a 503, got {body}" if status == 200 and len(body["namespaces"]) != 2 else None


def create_orphan(cluster: Cluster, node: Server) -> None:
    cluster.set_faults([])
    assert node.send_write("repo", build_upsert(0, 1))[0] == 200
    cluster.set_faults([{"kind": {"type": "outage"}, "operations": ["put"], "key_contains": "/repo/head"}])
    assert node.send_write("repo", build_upsert(1, 3000))[0] == 503
    cluster.set_faults([])
    assert node.send_request("DELETE", "/v2/namespaces/repo")[0] == 200
    assert list_segment_keys(cluster.store), "the failed write left no orphan"


def check_purge_deletes_orphan(cluster: Cluster, is_control: bool) -> str | None:
    node = cluster.start_node(environment=start_proxy(cluster, SEGMENT_PATTERN, is_control))
    node.wait_until_ready()
    retry_step(create_orphan, cluster, node)
    status, body = node.send_request("POST", "/v2/namespaces/repo/purge")
    assert status in (200, 503), (status, body)
    segment_keys = list_segment_keys(cluster.store)
    return f"the purge returned {body}, but {segment_keys} remain" if status == 200 and segment_keys else None


run_check(check_purge_deletes_orphan if "--purge" in sys.argv else check_namespace_is_listed)
