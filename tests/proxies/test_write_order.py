"""A write whose client has given up never overwrites a newer one, and no proxy repeats a deletion.

The SDKs have that guarantee behind any proxy. A plain client has it behind the configurations of
`deploy/`, and its other cases are expected failures: no node can tell them from a waiting client.
"""

import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import product

import pytest
from clients import SDK_CLIENTS
from deployment import Deployment, build_upsert, start_deployment
from harness import wait_until
from peer_proxy import find_owned_namespace, wait_until_balanced
from proxies import DEFAULT_PROXIES, SHIPPED_PROXIES
from storage_faults import ProxiedRequest, Response, start_store_proxy

CLIENTS = ["plain", *SDK_CLIENTS]
COMBINATIONS = list(product(DEFAULT_PROXIES + SHIPPED_PROXIES, CLIENTS))

# Each function runs once, between the next swap of the namespace's head and its response.
swap_callbacks: dict[str, Callable[[], object]] = {}


def mark_undecidable(is_strict: bool = True) -> pytest.MarkDecorator:
    reason = "a plain client behind a proxy that hides its close or repeats its request"
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=is_strict)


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
    assert deployment.read_value(namespace) == "newer"


@pytest.mark.parametrize(
    ("client_name", "has_retries"),
    [pytest.param("plain", False, marks=mark_undecidable()), *product(SDK_CLIENTS, [False, True])],
)
def test_late_delivery_does_not_overwrite_a_newer_write(
    deployment: Deployment, client_name: str, has_retries: bool
) -> None:
    namespace, held_requests = f"late-{client_name}-{has_retries}", list[ProxiedRequest]()

    def hold_first_request(request: ProxiedRequest) -> Response:
        if held_requests:
            return request.forward_request()
        held_requests.append(request)
        return 504, {}, b"{}"

    url = start_store_proxy(deployment.nodes[0], hold_first_request)
    client = deployment.create_client(client_name, url, has_retries)
    error = client.send_call(namespace, build_upsert("older"))
    assert (error is None) == has_retries, error
    assert client.send_call(namespace, build_upsert("newer")) is None
    held_requests[0].forward_request()
    time.sleep(0.3)
    assert deployment.read_value(namespace) == "newer"


@pytest.mark.parametrize("client_name", SDK_CLIENTS)
def test_call_may_repeat_the_body_of_a_retried_call(
    deployment: Deployment, client_name: str
) -> None:
    namespace, has_refused = f"repeat-{client_name}", threading.Event()

    def refuse_first_request(request: ProxiedRequest) -> Response:
        if has_refused.is_set():
            return request.forward_request()
        has_refused.set()
        return 503, {}, b"{}"

    url = start_store_proxy(deployment.nodes[0], refuse_first_request)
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
    assert values_after_deletion[proxy, client] == "newer"
