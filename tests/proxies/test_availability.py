"""No call fails behind a proxy while nodes are replaced, and no SDK call while one node fails."""

import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

from clients import SDK_CLIENTS, Client
from deployment import Deployment, build_upsert, start_deployment
from peer_proxy import wait_until_balanced
from proxies import DEFAULT_PROXIES, SHIPPED_PROXIES

NAMESPACES_PER_CLIENT = 6
DELETION_INTERVAL = 5


def run_calls(
    deployment: Deployment, client: Client, name: str, has_deletions: bool, stop: threading.Event
) -> list[str]:
    """Returns the failed calls, and the namespaces that lack the effect of their last call."""
    errors, expected_values, call_count = [], dict[str, int | None](), 0
    while not stop.wait(0.02):
        namespace, call_count = f"{name}-{call_count % NAMESPACES_PER_CLIENT}", call_count + 1
        is_deletion = has_deletions and call_count % DELETION_INTERVAL == 0
        value = None if is_deletion and expected_values.get(namespace) else call_count
        if error := client.send_call(namespace, value and build_upsert(value)):
            errors.append(f"{namespace}, call {call_count}: {error}")
            expected_values.pop(namespace, None)
        else:
            expected_values[namespace] = value
    assert call_count > NAMESPACES_PER_CLIENT
    for namespace, expected in expected_values.items():
        if (value := deployment.read_value(namespace)) != expected:
            errors.append(f"{namespace} has the value {value}, expected {expected}")
    return errors


def check_calls(
    deployment: Deployment,
    inject_fault: Callable[[], None],
    client_names: list[str],
    has_retries: bool,
) -> None:
    """Runs each client behind each proxy during `inject_fault`."""
    proxy_names = DEFAULT_PROXIES + SHIPPED_PROXIES
    urls = {name: deployment.start_proxy(name, deployment.nodes) for name in proxy_names}
    clients = {
        f"{proxy}-{client}": deployment.create_client(client, urls[proxy], has_retries)
        for proxy, client in product(proxy_names, client_names)
    }
    # The retry of an applied deletion gets a 404.
    has_deletions, stop = not has_retries, threading.Event()
    with ThreadPoolExecutor(len(clients)) as executor:
        futures = [
            executor.submit(run_calls, deployment, client, name, has_deletions, stop)
            for name, client in clients.items()
        ]
        try:
            time.sleep(2)
            inject_fault()
            time.sleep(1)
        finally:
            stop.set()
    errors = [error for future in futures for error in future.result()]
    assert not errors, "\n".join(errors)


def test_deploy_fails_no_call_without_retries(tmp_path: Path) -> None:
    def replace_nodes() -> None:
        for node in deployment.nodes[:2]:
            node.stop_process(signal.SIGTERM)
            # HAProxy repeats a refused connection for 3 s.
            time.sleep(4)
            node.start_process()
            wait_until_balanced(deployment.nodes)

    with start_deployment(tmp_path) as deployment:
        check_calls(deployment, replace_nodes, ["plain", *SDK_CLIENTS], has_retries=False)


def test_killed_node_fails_no_sdk_call(tmp_path: Path) -> None:
    def kill_nodes() -> None:
        for node in deployment.nodes[:2]:
            node.stop_process()
            time.sleep(4)
            node.start_process()
            wait_until_balanced(deployment.nodes)

    with start_deployment(tmp_path) as deployment:
        check_calls(deployment, kill_nodes, SDK_CLIENTS, has_retries=True)


def test_paused_node_fails_no_sdk_call(tmp_path: Path) -> None:
    def pause_nodes() -> None:
        # Only the last pause ends in an eviction.
        for index, pause_seconds in [(0, 0.5), (1, 1.5), (0, 6)]:
            deployment.nodes[index].process.send_signal(signal.SIGSTOP)
            time.sleep(pause_seconds)
            deployment.nodes[index].process.send_signal(signal.SIGCONT)
            wait_until_balanced(deployment.nodes)

    with start_deployment(tmp_path) as deployment:
        check_calls(deployment, pause_nodes, SDK_CLIENTS, has_retries=True)
