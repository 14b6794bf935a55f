"""Measures the write path of one node: throughput, latency, processor time and resident memory.

Each scenario has its own simulated store and a node that is pinned to its own cores, so all of
them run at once. The remaining cores generate the load. Requires Linux and only the standard
library.
"""

import argparse
import base64
import contextlib
import json
import os
import random
import re
import struct
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

NODE_ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "local",
    "AWS_SECRET_ACCESS_KEY": "local",
    "AWS_ALLOW_HTTP": "true",
}
SAVE_ROW_COUNT = 10
WARM_SAVE_COUNT = 200
COLD_SAVE_COUNT = 50
HOT_SAVE_COUNT, HOT_SAVE_RATE, HOT_FILE_COUNT = 800, 40, 2000
CPU_METRIC = "coldtier_process_cpu_seconds"
COMPACTED_METRIC = "coldtier_compacted_bytes"


@dataclass
class Node:
    url: str
    store_url: str
    process_id: int
    directory: str
    bench_executable: str
    client_cores: list[int]

    def run_bench(self, arguments: str) -> dict[str, Any]:
        """Runs `coldtier bench run` and returns the results of its report."""
        with tempfile.NamedTemporaryFile(dir=self.directory) as report:
            self.call_bench(f"run {arguments} --output {report.name}")
            return json.loads(Path(report.name).read_text())["results"]

    def call_bench(self, arguments: str) -> None:
        target = ["--url", self.url, "--store-url", self.store_url]
        command = pin_command(self.client_cores, self.bench_executable, "bench", *arguments.split())
        result = subprocess.run(command + target, capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(f"bench {arguments} failed: {result.stderr[-200:]}")

    def send_request(self, path: str, body: bytes | None = None) -> str:
        with urllib.request.urlopen(self.url + path, body) as response:
            return response.read().decode()

    def sum_metric(self, pattern: str) -> float:
        lines = self.send_request("/metrics").splitlines()
        return sum(float(line.split()[-1]) for line in lines if re.match(pattern, line))

    def get_peak_resident_mib(self) -> int:
        status = Path(f"/proc/{self.process_id}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) >> 10


def pin_command(cores: list[int], executable: str, *arguments: str) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), executable, *arguments]


@contextlib.contextmanager
def start_server(command: list[str], environment: dict[str, str]) -> Iterator[tuple[str, int]]:
    """Yields the URL and the process id of a store or node."""
    command = command + ["--listen=127.0.0.1:0", "--exit-on-stdin-close"]
    environment = {"COLDTIER_LOG": "error"} | os.environ | environment
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True, env=environment) as process:
        assert process.stdout is not None
        yield process.stdout.readline().split()[-1], process.pid


@contextlib.contextmanager
def start_node(options: argparse.Namespace, cores: list[int], others: list[int]) -> Iterator[Node]:
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        objects = stack.enter_context(tempfile.TemporaryDirectory(dir=options.store_directory))
        store = pin_command(others, options.bench, "simstore", "--data-dir", objects)
        store_url, _ = stack.enter_context(start_server(store, {}))
        serve = pin_command(cores, options.node, "serve", "--store=s3://coldtier")
        environment = NODE_ENVIRONMENT | {"AWS_ENDPOINT_URL": store_url}
        server = start_server(serve + ["--cache-dir", directory], environment)
        url, process_id = stack.enter_context(server)
        yield Node(url, store_url, process_id, directory, options.bench, others)


def measure_ingest(node: Node, arguments: str) -> str:
    results = node.run_bench(f"ingest {arguments}")
    rates = [results["row_count"] / results[key] for key in ("write_seconds", "total_seconds")]
    return (
        f"{rates[0]:.0f} rows/s acknowledged, {rates[1]:.0f} settled, "
        f"{results['row_rate_per_core']:.0f} per CPU s, {results['written_bytes_per_row']:.0f} "
        f"B/row, {results['writes_per_million_rows']:.0f} PUTs/M"
    )


def encode_save(generator: random.Random, text: str, file_count: int = 100) -> bytes:
    """Returns a write that replaces one of `file_count` files with excerpts of `text`."""
    file_index = generator.randrange(file_count)
    path, rows = f"saved/{file_index}.py", []
    for row_index in range(SAVE_ROW_COUNT):
        elements = struct.pack("<768f", *(generator.gauss() for _ in range(768)))
        start = generator.randrange(len(text) - 512)
        row_id = (1 << 40) + file_index * SAVE_ROW_COUNT + row_index
        vector = base64.b64encode(elements).decode()
        rows.append({"id": row_id, "path": path, "text": text[start:][:512], "vector": vector})
    return json.dumps({"delete_by_filter": ["path", "Eq", path], "upsert_rows": rows}).encode()


def load_namespace(node: Node, arguments: str) -> str:
    """Loads one namespace and returns the path of its write route."""
    node.call_bench(f"load {arguments}")
    name = json.loads(node.send_request("/v1/namespaces"))["namespaces"][0]["id"]
    return f"/v2/namespaces/{name}"


def measure_hot_saves(node: Node, arguments: str) -> str:
    path = load_namespace(node, arguments)
    generator, text = random.Random(0), Path(argparse.__file__).read_text()
    bodies = [encode_save(generator, text, HOT_FILE_COUNT) for _ in range(HOT_SAVE_COUNT)]
    start_seconds = node.sum_metric(CPU_METRIC)
    start_bytes = node.sum_metric(COMPACTED_METRIC)
    with ThreadPoolExecutor(HOT_SAVE_RATE) as pool:
        saves = []
        for body in bodies:
            saves.append(pool.submit(node.send_request, path, body))
            time.sleep(generator.expovariate(HOT_SAVE_RATE))
        for save in saves:
            save.result()
    cpu_ms = (node.sum_metric(CPU_METRIC) - start_seconds) * 1000 / HOT_SAVE_COUNT
    compacted_kb = (node.sum_metric(COMPACTED_METRIC) - start_bytes) / 1000 / HOT_SAVE_COUNT
    return f"{cpu_ms:.2f} CPU ms and {compacted_kb:.0f} KB of compaction a save"


def measure_saves(node: Node, arguments: str) -> str:
    path = load_namespace(node, arguments)
    generator, text = random.Random(0), Path(argparse.__file__).read_text()

    def time_save(is_cold: bool) -> float:
        body = encode_save(generator, text)
        if is_cold:
            node.send_request("/admin/drop-caches", b"")
        start = time.monotonic()
        node.send_request(path, body)
        return (time.monotonic() - start) * 1000

    start_seconds = node.sum_metric(CPU_METRIC)
    warm = sorted(time_save(False) for _ in range(WARM_SAVE_COUNT))
    cpu_ms = (node.sum_metric(CPU_METRIC) - start_seconds) * 1000 / WARM_SAVE_COUNT
    cold = sorted(time_save(True) for _ in range(COLD_SAVE_COUNT))
    return (
        f"warm p50 {warm[len(warm) // 2]:.0f} p99 {warm[len(warm) * 99 // 100]:.0f} ms, "
        f"{cpu_ms:.1f} CPU ms; cold p50 {cold[len(cold) // 2]:.0f} max {cold[-1]:.0f} ms"
    )


def measure_queries_during_ingest(node: Node, arguments: str) -> str:
    corpus = "--namespaces 1 --rows 20000 --seed 1"
    node.call_bench(f"load {corpus}")
    steady = f"steady {corpus} --skip-load --write-ratio 0 --rate 200 --warmup 1s --duration 20s"
    # The loader leaves one core free, or the query client would measure its own wait for a core.
    loader = replace(node, client_cores=node.client_cores[:-1] or node.client_cores)
    with ThreadPoolExecutor() as pool:
        ingest = pool.submit(loader.run_bench, f"ingest {arguments}")
        warm = node.run_bench(steady)["warm_queries"]
        seconds = ingest.result()["total_seconds"]
    return f"p50 {warm['p50_ms']:.1f} p99 {warm['p99_ms']:.1f} ms; ingest took {seconds:.0f} s"


ONE_NAMESPACE = "--namespaces 1 --rows"
# By name: the node's cores, the measurement, and the options of the load.
SCENARIOS: dict[str, tuple[int, Callable[[Node, str], str], str]] = {
    "one": (12, measure_ingest, f"{ONE_NAMESPACE} 1000000"),
    "unthrottled": (12, measure_ingest, f"{ONE_NAMESPACE} 1000000 --disable-backpressure"),
    "many": (1, measure_ingest, "--namespaces 4 --rows 50000"),
    "small": (1, measure_ingest, "--namespaces 4000 --rows 75"),
    "saves": (1, measure_saves, f"{ONE_NAMESPACE} 50000"),
    "hot-saves": (1, measure_hot_saves, f"{ONE_NAMESPACE} 50000"),
    "queries": (1, measure_queries_during_ingest, "--namespaces 3 --rows 50000"),
    "queries-3": (3, measure_queries_during_ingest, "--namespaces 8 --rows 50000"),
    "millions": (12, measure_ingest, f"{ONE_NAMESPACE} 3000000"),
    "100x1": (1, measure_ingest, f"{ONE_NAMESPACE} 20000 --batch-rows 100 --concurrency 1"),
    "100x32": (2, measure_ingest, f"{ONE_NAMESPACE} 100000 --batch-rows 100 --concurrency 32"),
    "1000x8": (2, measure_ingest, f"{ONE_NAMESPACE} 100000 --batch-rows 1000 --concurrency 8"),
    "10000x1": (2, measure_ingest, f"{ONE_NAMESPACE} 100000 --batch-rows 10000 --concurrency 1"),
    "10000x32": (4, measure_ingest, f"{ONE_NAMESPACE} 320000 --batch-rows 10000 --concurrency 32"),
}


def run_scenario(
    options: argparse.Namespace, name: str, cores: list[int], others: list[int]
) -> str:
    _, measure, arguments = SCENARIOS[name]
    with start_node(options, cores, others) as node:
        try:
            summary = measure(node, arguments)
        except (OSError, RuntimeError) as error:
            summary = str(error)
        refused_count, failed_count = (
            node.sum_metric(rf'coldtier_http_request\w*_count.*"write".*"{status}"')
            for status in ("429", r"5\d\d")
        )
        errors = f"{refused_count:.0f} refused, {failed_count:.0f} failed"
        return f"{name}: {summary}; {errors}, {node.get_peak_resident_mib()} MiB"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--node", default="target/release/coldtier", help="binary under test")
    parser.add_argument("--bench", default="target/release/coldtier", help="binary of the load")
    parser.add_argument("--store-directory", default="/dev/shm", help="parent of the stores' data")
    options = parser.parse_args()
    free_cores, node_cores = sorted(os.sched_getaffinity(0)), {}
    for name in options.scenarios:
        core_count = SCENARIOS[name][0]
        node_cores[name], free_cores = free_cores[:core_count], free_cores[core_count:]
    if not free_cores:
        parser.error(f"scenarios {options.scenarios} leave no core for the load generators")
    with ThreadPoolExecutor(len(node_cores)) as pool:
        runs = [
            pool.submit(run_scenario, options, *item, free_cores) for item in node_cores.items()
        ]
        print("\n".join(run.result() for run in runs))


if __name__ == "__main__":
    main()
