"""Measures the latency and throughput of branches of one source on three local nodes.

Usage: PYTHONPATH=tests/faults measure_branches.py BINARY [--purge]
"""

import json
import statistics
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_check
from storage_faults import build_upsert

BRANCH_COUNT, CLIENT_COUNT = 10_000, 128


def summarize_times(seconds: list[float]) -> list[int]:
    """Returns the median and the 99th percentile in milliseconds."""
    return [
        round(1000 * statistics.quantiles(seconds, n=100, method="inclusive")[index])
        for index in (49, 98)
    ]


def measure_branches(cluster: Cluster, _: bool) -> None:
    cluster.start_store()
    nodes = cluster.start_nodes(3)
    time.sleep(5)
    assert nodes[0].send_write("source", build_upsert(0, 3000))[0] == 200
    failures, save_seconds, is_stopped = [], [], threading.Event()

    def create_branch(index: int) -> float:
        started_at = time.monotonic()
        status, body = nodes[index % 3].send_write(
            f"fork-{index}", {"branch_from_namespace": "source"}
        )
        if status != 200:
            failures.append((status, body))
        return time.monotonic() - started_at

    def send_saves() -> None:
        while not is_stopped.is_set():
            started_at = time.monotonic()
            assert nodes[0].send_write("source", build_upsert(3000, 1, 20))[0] == 200
            save_seconds.append(time.monotonic() - started_at)

    result = {"idle_source_ms": summarize_times([create_branch(index) for index in range(30)])}
    writer = threading.Thread(target=send_saves)
    writer.start()
    result["busy_source_ms"] = summarize_times([create_branch(index) for index in range(30, 60)])
    save_seconds.clear()
    started_at = time.monotonic()
    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        result["loaded_ms"] = summarize_times(
            list(pool.map(create_branch, range(60, BRANCH_COUNT)))
        )
    result["branches_per_second"] = round((BRANCH_COUNT - 60) / (time.monotonic() - started_at))
    is_stopped.set()
    writer.join()
    result["save_ms"], result["failure_count"] = summarize_times(save_seconds), len(failures)

    if "--purge" in sys.argv:
        assert nodes[0].send_request("DELETE", "/v2/namespaces/source")[0] == 200
        started_at = time.monotonic()
        status, body = nodes[0].send_request("POST", "/v2/namespaces/source/purge", timeout=900)
        assert status == 200 and len(body["retaining_branches"]) >= BRANCH_COUNT - len(failures), (
            status,
            body,
        )
        result["purge_seconds"] = round(time.monotonic() - started_at)
    print(json.dumps(result), failures[:1])


run_check(measure_branches)
