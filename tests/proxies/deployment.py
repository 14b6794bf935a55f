"""Three nodes with their proxies and clients. COLDTIER_BINARY names the executable."""

import os
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from clients import Client, create_client
from harness import Cluster, Server, wait_until
from peer_proxy import wait_until_balanced
from proxies import Proxy
from storage_faults import ProxiedRequest, Response, start_store_proxy

REPOSITORY_ROOT = Path(__file__).parents[2]
BINARY = Path(os.environ.get("COLDTIER_BINARY", REPOSITORY_ROOT / "target/debug/coldtier"))

os.environ.update(AWS_EC2_METADATA_DISABLED="true", NO_PROXY="127.0.0.1", no_proxy="127.0.0.1")


def build_upsert(value: Any) -> dict[str, Any]:
    return {"upsert_rows": [{"id": 1, "value": value}]}


class Deployment:
    def __init__(self, cluster: Cluster, exit_stack: ExitStack) -> None:
        self.cluster, self.nodes, self.exit_stack = cluster, cluster.nodes, exit_stack

    def start_proxy(self, name: str, nodes: list[Server]) -> str:
        proxy = Proxy(name, nodes, self.cluster.directory)
        self.exit_stack.callback(proxy.stop_process)
        return proxy.url

    def create_client(self, name: str, url: str, has_retries: bool) -> Client:
        client = create_client(name, url, has_retries)
        self.exit_stack.callback(client.close)
        return client

    def write_value(self, namespace: str, value: Any) -> None:
        """Writes row 1 through the last node, which no test stops."""
        write = build_upsert(value)
        assert wait_until(lambda: self.nodes[-1].send_write(namespace, write)[0] == 200)

    def read_value(self, namespace: str) -> Any:
        """Returns the value of row 1, or None if `namespace` does not exist."""
        query = {"filters": ["id", "Eq", 1], "top_k": 1, "include_attributes": ["value"]}
        status, body = self.nodes[-1].send_query(namespace, query)
        assert status in (200, 404), body
        return body["rows"][0]["value"] if status == 200 else None


@contextmanager
def start_deployment(
    directory: Path,
    profile: str = "brief",
    handle_store_request: Callable[[ProxiedRequest], Response] | None = None,
    binary: Path = BINARY,
) -> Iterator[Deployment]:
    cluster = Cluster(str(binary), directory)
    with ExitStack() as exit_stack:
        store = cluster.start_store(profile)
        exit_stack.callback(store.stop_process)
        url = start_store_proxy(store, handle_store_request) if handle_store_request else store.url
        for _ in range(3):
            node = cluster.start_node(environment={"AWS_ENDPOINT_URL": url})
            exit_stack.callback(node.stop_process)
        wait_until_balanced(cluster.nodes)
        yield Deployment(cluster, exit_stack)
