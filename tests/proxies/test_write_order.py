"""A write whose client has given up never overwrites a newer one, and no proxy repeats a deletion.

The SDKs have that guarantee behind any proxy. A plain client has it behind the configurations of
`deploy/`, and its other cases are expected failures: no node can tell them from a waiting client.
"""

import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from clients import SDK_CLIENTS
from deployment import BINARY, Deployment, build_upsert, start_deployment
from harness import wait_until
from peer_proxy import find_owned_namespace, wait_until_balanced
from proxies import DEFAULT_PROXIES, SHIPPED_PROXIES
from storage_faults import ProxiedRequest, Response, start_store_proxy

CLIENTS = ["plain", *SDK_CLIENTS]
COMBINATIONS = list(product(DEFAULT_PROXIES + SHIPPED_PROXIES, CLIENTS))

# Each function runs once, between the next swap of the namespace's head and its response.
swap_callbacks: dict[str, Callable[[], object]] = {}


class OverwrittenValueError(AssertionError):
    """The only error that an expected failure accepts, so that a failed set-up fails the suite."""


def assert_newer_value(value: object) -> None:
    if value != "newer":
        raise OverwrittenValueError(f"the value is {value!r}, expected 'newer'")


def mark_undecidable(is_strict: bool = True) -> pytest.MarkDecorator:
    reason = "a plain client behind a proxy that hides its close or repeats its request"
    return pytest.mark.xfail(reason=reason, raises=OverwrittenValueError, strict=is_strict)


def handle_store_request(request: ProxiedRequest) -> Response:
    response = request.forward_request()
    *_, namespace, name = request.path.split("/")
    if (request.method, name) == ("PUT", "head") and namespace in swap_callbacks:
        swap_callbacks.pop(namespace)()
    return response


@pytest.fixture(scope="module")
def deployment(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Deployment]:
    directory = tmp_path_factory.mktemp("cluster")
    with start_deployment(directory, "instant", handle_store_request) as deployment:
        yield deployment


@pytest.mark.parametrize("proxy", DEFAULT_PROXIES + SHIPPED_PROXIES)
@pytest.mark.parametrize("client_name", CLIENTS)
def test_write_that_timed_out_does_not_overwrite_a_newer_one(
    request: pytest.FixtureRequest, deployment: Deployment, proxy: str, client_name: str
) -> None:
    if (proxy, client_name) == ("haproxy-default", "plain"):
        # The write is refused if the test is slow enough.
        request.applymarker(mark_undecidable(is_strict=False))
    entry_node, _, owner = deployment.nodes
    namespace = find_owned_namespace(owner, f"timeout-{proxy}-{client_name}")
    url = deployment.start_proxy(proxy, [entry_node])
    client = deployment.create_client(client_name, url, has_retries=False)
    assert client.send_call(namespace, build_upsert("initial")) is None
    entry_node.process.send_signal(signal.SIGSTOP)
    try:
        assert client.send_call(namespace, build_upsert("abandoned"), timeout_seconds=0.15)
        deployment.write_value(namespace, "newer")
    finally:
        entry_node.process.send_signal(signal.SIGCONT)
    time.sleep(0.7)
    assert_newer_value(deployment.read_value(namespace))


@pytest.mark.parametrize(
    "client_name", [pytest.param("plain", marks=mark_undecidable()), *SDK_CLIENTS]
)
def test_write_from_the_queue_of_a_proxy_does_not_overwrite_a_newer_one(
    deployment: Deployment, client_name: str
) -> None:
    namespace = f"queue-{client_name}"
    url = deployment.start_proxy("haproxy-queue", deployment.nodes[:1])
    client = deployment.create_client(client_name, url, has_retries=False)
    with socket.create_connection(("127.0.0.1", urlsplit(url).port or 80)) as slow_upload:
        slow_upload.sendall(
            b"POST /v2/namespaces/a HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n{"
        )
        time.sleep(0.2)
        assert client.send_call(namespace, build_upsert("abandoned"), timeout_seconds=0.5)
        deployment.write_value(namespace, "newer")
    # This write follows the abandoned one in the queue.
    assert client.send_call(f"{namespace}-other", build_upsert("other")) is None
    assert_newer_value(deployment.read_value(namespace))


def start_delaying_proxy(deployment: Deployment, held_requests: list[ProxiedRequest]) -> str:
    """The proxy answers the first write with a 504, and adds it to `held_requests`."""

    def hold_first_write(request: ProxiedRequest) -> Response:
        if held_requests or b"upsert_rows" not in request.body:
            return request.forward_request()
        held_requests.append(request)
        return 504, {}, b"{}"

    return start_store_proxy(deployment.nodes[0], hold_first_write)


@pytest.mark.parametrize(
    ("client_name", "has_retries"),
    [pytest.param("plain", False, marks=mark_undecidable()), *product(SDK_CLIENTS, [False, True])],
)
def test_late_delivery_does_not_overwrite_a_newer_write(
    deployment: Deployment, client_name: str, has_retries: bool
) -> None:
    namespace, held_requests = f"late-{client_name}-{has_retries}", list[ProxiedRequest]()
    url = start_delaying_proxy(deployment, held_requests)
    client = deployment.create_client(client_name, url, has_retries)
    error = client.send_call(namespace, build_upsert("older"))
    assert (error is None) == has_retries, error
    assert client.send_call(namespace, build_upsert("newer")) is None
    held_requests[0].forward_request()
    time.sleep(0.3)
    assert_newer_value(deployment.read_value(namespace))


def test_late_attempt_of_an_import_is_not_applied(deployment: Deployment, tmp_path: Path) -> None:
    held_requests, path = list[ProxiedRequest](), tmp_path / "rows.jsonl"
    path.write_text('{"id": 1, "value": "older"}\n')
    url = start_delaying_proxy(deployment, held_requests)
    subprocess.run([BINARY, "import", "imported", path, "--url", url], check=True)
    assert deployment.read_value("imported") == "older"
    deployment.write_value("imported", "newer")
    # Another key stands for one that has expired.
    held_requests[0].headers["idempotency-key"] = "expired"
    assert held_requests[0].forward_request()[0] == 202
    assert deployment.read_value("imported") == "newer"


@pytest.mark.parametrize("client_name", SDK_CLIENTS)
def test_confirmation_costs_one_request(deployment: Deployment, client_name: str) -> None:
    exchanges = []

    def record_exchange(request: ProxiedRequest) -> Response:
        response = request.forward_request()
        exchanges.append((request.method, response[0]))
        return response

    url = start_store_proxy(deployment.nodes[0], record_exchange)
    client = deployment.create_client(client_name, url, has_retries=False)
    for value in range(10):
        assert client.send_call(f"cost-{client_name}-{value % 5}", build_upsert(value)) is None
    assert exchanges == [("POST", 202), ("GET", 200)] * 10


@pytest.mark.parametrize("client_name", SDK_CLIENTS)
def test_call_may_repeat_the_body_of_a_retried_call(
    deployment: Deployment, client_name: str
) -> None:
    namespace, url = f"repeat-{client_name}", start_delaying_proxy(deployment, [])
    client = deployment.create_client(client_name, url, has_retries=True)
    for value in ("first", "second", "first"):
        assert client.send_call(namespace, build_upsert(value)) is None
        assert deployment.read_value(namespace) == value


@pytest.fixture(scope="module")
def values_after_deletion(deployment: Deployment) -> dict[tuple[str, str], object]:
    """Each client's deletion applies, its namespace is recreated, and its entry node is killed
    before it has responded."""
    entry_node, other_node, owner = deployment.nodes
    wait_until_balanced(deployment.nodes)
    namespaces, clients = {}, {}
    has_paused, swap_count = threading.Event(), threading.Semaphore(0)
    for case in COMBINATIONS:
        namespaces[case] = find_owned_namespace(owner, f"deletion-{'-'.join(case)}")
        deployment.write_value(namespaces[case], "initial")
        # The second request, which confirms the first, also goes to `entry_node`.
        url = deployment.start_proxy(case[0], [entry_node, entry_node, other_node])
        clients[case] = deployment.create_client(case[1], url, has_retries=False)

    def delay_response() -> None:
        swap_count.release()
        has_paused.wait(10)

    swap_callbacks.update(dict.fromkeys(namespaces.values(), delay_response))
    with ThreadPoolExecutor(len(COMBINATIONS)) as executor:
        for case, client in clients.items():
            executor.submit(client.send_call, namespaces[case], None)
        assert all(swap_count.acquire(timeout=10) for _ in COMBINATIONS)
        entry_node.process.send_signal(signal.SIGSTOP)
        has_paused.set()
        for namespace in namespaces.values():
            assert wait_until(lambda: deployment.read_value(namespace) is None)  # noqa: B023
            deployment.write_value(namespace, "newer")
        entry_node.stop_process()
    entry_node.start_process()
    wait_until_balanced(deployment.nodes)
    return {case: deployment.read_value(namespace) for case, namespace in namespaces.items()}


@pytest.mark.parametrize(("proxy", "client"), COMBINATIONS)
def test_deletion_is_not_repeated(
    request: pytest.FixtureRequest,
    values_after_deletion: dict[tuple[str, str], object],
    proxy: str,
    client: str,
) -> None:
    if (proxy, client) == ("nginx-default", "plain"):
        request.applymarker(mark_undecidable())
    assert_newer_value(values_after_deletion[proxy, client])
