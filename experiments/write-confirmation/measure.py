#!/usr/bin/env python3
"""Measures what the confirmation of writes costs on three nodes. See journal/write-ordering.md.

Usage: PYTHONPATH=tests/faults measure.py BINARY {save,peak,bulk} [--poll]
"""

import base64
import http.client
import json
import random
import statistics
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urljoin

from harness import Cluster, run_check

HEADERS = {"Prefer": "respond-async, return=representation"} if "--poll" in sys.argv else {}
# The store's profile, the clients, the writes of each, and the rows of each write.
WORKLOADS = {"save": ("brief", 6, 100, 10), "peak": ("instant", 24, 400, 1), "bulk": ("brief", 6, 6, 5000)}
PROFILE, CLIENT_COUNT, WRITE_COUNT, ROW_COUNT = WORKLOADS[sys.argv[2]]


def encode_rows(generator: random.Random) -> str:
    def create_vector() -> str:
        return base64.b64encode(b"".join(generator.randbytes(3) + b"\x3e" for _ in range(768))).decode()

    return json.dumps([{"id": f"@{index}", "path": "@", "vector": create_vector()} for index in range(ROW_COUNT)])


def read_cpu_seconds(cluster: Cluster) -> float:
    fields = [Path(f"/proc/{node.process.pid}/stat").read_text().split() for node in cluster.nodes]
    return sum(int(field[13]) + int(field[14]) for field in fields) / 100


def measure_writes(cluster: Cluster, _: bool) -> None:
    cluster.start_store(PROFILE)
    nodes = cluster.start_nodes(3)
    time.sleep(5)
    rows, statuses = encode_rows(random.Random(0)), Counter[int]()

    def run_client(client_index: int) -> list[float]:
        connections = [http.client.HTTPConnection("127.0.0.1", node.port) for node in nodes]
        durations = []
        for index in range(WRITE_COUNT):
            name = f"file-{index % 20}-"
            body = f'{{"distance_metric": "cosine_distance", "upsert_rows": {rows.replace("@", name)}}}'
            path, started_at = f"/v2/namespaces/n{client_index}", time.monotonic()
            method, request_index = "POST", client_index + index
            while True:
                # Each request goes to the next node, as behind a load balancer.
                connection = connections[request_index % 3]
                connection.request(method, path, body.encode() if method == "POST" else None, HEADERS)
                response = connection.getresponse()
                response.read()
                statuses[response.status] += 1
                if response.status != 202:
                    break
                method, path, request_index = "GET", urljoin(path, response.headers["location"]), request_index + 1
            durations.append(time.monotonic() - started_at)
        return durations[1:]

    started_at, cpu_seconds = time.monotonic(), read_cpu_seconds(cluster)
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        durations = [duration for result in executor.map(run_client, range(CLIENT_COUNT)) for duration in result]
    percentiles, write_count = statistics.quantiles(durations, n=100), CLIENT_COUNT * WRITE_COUNT
    print(
        f"p50 {percentiles[49] * 1000:.1f} ms, p99 {percentiles[98] * 1000:.1f} ms, "
        f"{write_count * ROW_COUNT / (time.monotonic() - started_at):.0f} rows/s, "
        f"{(read_cpu_seconds(cluster) - cpu_seconds) / write_count * 1000:.2f} ms of CPU per write, {dict(statuses)}"
    )


run_check(measure_writes)
