"""Measures the latency of file saves from the Python SDK through `deploy/nginx.conf`.

Run `PYTHONPATH=tests/faults python tests/proxies/measure_saves.py BINARY...`. The binaries take
turns, each with three nodes on the simulated store.
"""

import random
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from deployment import Deployment, start_deployment

ROUND_COUNT, CLIENT_COUNT, SAVES_PER_CLIENT = 3, 4, 100
NAMESPACES_PER_CLIENT, ROWS_PER_FILE = 5, 10


def measure_saves(deployment: Deployment, url: str, client_index: int) -> list[float]:
    client, latencies_ms = deployment.create_client("python", url, has_retries=True), []
    for index in range(NAMESPACES_PER_CLIENT + SAVES_PER_CLIENT):
        path = f"file-{int(random.paretovariate(1))}"
        rows = [
            {"id": f"{path}-{row_index}", "path": path, "text": random.randbytes(500).hex()}
            for row_index in range(ROWS_PER_FILE)
        ]
        write = {"delete_by_filter": ("path", "Eq", path), "upsert_rows": rows}
        started_at = time.monotonic()
        error = client.send_call(f"repo-{client_index}-{index % NAMESPACES_PER_CLIENT}", write)
        latencies_ms.append((time.monotonic() - started_at) * 1000)
        assert error is None, error
    # The first save of each namespace creates it.
    return latencies_ms[NAMESPACES_PER_CLIENT:]


def measure_binary(binary: Path) -> list[float]:
    with (
        tempfile.TemporaryDirectory() as directory,
        start_deployment(Path(directory), binary=binary) as deployment,
        ThreadPoolExecutor(CLIENT_COUNT) as executor,
    ):
        url = deployment.start_proxy("nginx-shipped", deployment.nodes)
        results = executor.map(lambda i: measure_saves(deployment, url, i), range(CLIENT_COUNT))
        return [latency_ms for result in results for latency_ms in result]


if __name__ == "__main__":
    for binary in sys.argv[1:] * ROUND_COUNT:
        percentiles = statistics.quantiles(measure_binary(Path(binary).resolve()), n=100)
        print(f"{binary}: p50 {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms", flush=True)
