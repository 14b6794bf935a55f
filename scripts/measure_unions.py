"""Measures queries of many namespaces, and of overlays, on a local cluster of reference nodes.

    measure_unions.py COLDTIER DIRECTORY namespaces --count 25
    measure_unions.py COLDTIER DIRECTORY overlays --count 1000 --rows 1000000

DIRECTORY keeps the store, so only the first run loads the synthetic corpus. The queries are the
standard mix, strong, one at a time and through a random node. A failed request ends the run.
"""

import argparse
import base64
import contextlib
import functools
import http.client
import itertools
import json
import random
import re
import statistics
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlsplit

import numpy
from measure_writes import NODE_ENVIRONMENT, start_server

Json = dict[str, Any]
CLASSES = ["vector", "vector", "keyword", "filtered", "hybrid"]
# Further namespaces are copies of these.
SOURCE_COUNT_MAX = 25
SAVE_INTERVAL_SECONDS = 0.2
# A cold query has read its heads by then, and fills the links.
NEIGHBOR_DELAY_SECONDS = 0.1
SCHEMA = {
    "vector": {"type": "[768]f16", "ann": True},
    "text": {"type": "string", "full_text_search": {"tokenizer": "code"}},
    "is_deleted": "bool",
}


class Connections(threading.local):
    def __init__(self) -> None:
        self.by_url: dict[str, http.client.HTTPConnection] = {}

    def send_request(self, url: str, method: str, path: str, body: bytes | None = None) -> bytes:
        if url not in self.by_url:
            self.by_url[url] = http.client.HTTPConnection(urlsplit(url).netloc, timeout=60)
        self.by_url[url].request(method, path, body)
        response = self.by_url[url].getresponse()
        content = response.read()
        if response.status >= 300:
            raise RuntimeError(f"{method} {path}: {response.status} {content[:300]!r}")
        return content


@dataclass
class Cluster:
    store_url: str
    urls: list[str]
    connections: Connections

    def post(self, path: str, body: Json) -> Json:
        """Returns the response, with the client's latency as `ms`."""
        url, encoded = random.choice(self.urls), json.dumps(body).encode()
        start = time.perf_counter()
        content = self.connections.send_request(url, "POST", path, encoded)
        milliseconds = (time.perf_counter() - start) * 1000
        return dict(json.loads(content), ms=milliseconds)

    def call_nodes(self, method: str, path: str) -> list[bytes]:
        return [self.connections.send_request(url, method, path) for url in self.urls]

    def get_cpu_ms(self) -> float:
        pattern = rb"coldtier_process_cpu_seconds_total (\S+)"
        texts = self.call_nodes("GET", "/metrics")
        return 1000 * sum(float(re.findall(pattern, text)[0]) for text in texts)

    def set_profile(self, profile: str) -> None:
        settings = {"profile": profile, "client_bandwidth": 200 if profile == "brief" else None}
        body = json.dumps(settings).encode()
        self.connections.send_request(self.store_url, "PUT", "/_admin/settings", body)

    def count_stored_bytes(self, key_part: str) -> int:
        byte_count, last_key = 0, ""
        while True:
            path = f"/coldtier?list-type=2&start-after={quote(last_key)}"
            page = self.connections.send_request(self.store_url, "GET", path).decode()
            entries = re.findall(r"<Key>(.*?)</Key>.*?<Size>(\d+)", page)
            if not entries:
                return byte_count
            byte_count += sum(int(size) for key, size in entries if key_part in key)
            last_key = entries[-1][0]

    def warm_caches(self, names: list[str]) -> None:
        self.set_profile("instant")
        for name in names:
            path = f"/v1/namespaces/{name}/hint_cache_warm"
            self.connections.send_request(self.urls[0], "GET", path)
        # The loads have ended when the nodes are nearly idle.
        for _ in range(120):
            cpu_ms = self.get_cpu_ms()
            time.sleep(1)
            if self.get_cpu_ms() - cpu_ms < 200:
                break
        self.set_profile("brief")


@contextlib.contextmanager
def start_cluster(options: argparse.Namespace) -> Iterator[Cluster]:
    with contextlib.ExitStack() as stack:
        store = [options.binary, "simstore", f"--data-dir={options.directory}/store"]
        store_url, _ = stack.enter_context(start_server([*store, "--profile=instant"], {}))
        cluster = Cluster(store_url, [], Connections())
        for index in range(options.nodes):
            name = f"node-{index}"
            command = [options.binary, "serve", "--store=s3://coldtier", f"--node-name={name}"]
            command += [f"--cache-dir={options.directory}/{name}", "--disk-cache-size=0"]
            command += [f"--memory-cache-size={options.memory}", f"--threads={options.threads}"]
            variables = {"AWS_ENDPOINT_URL": store_url, "AWS_ACCESS_KEY_ID": name}
            server = start_server(command, NODE_ENVIRONMENT | variables)
            cluster.urls.append(stack.enter_context(server)[0])
        for _ in range(120):
            time.sleep(0.5)
            nodes = [
                json.loads(text)["node"] for text in cluster.call_nodes("GET", "/admin/status")
            ]
            if all(node["is_ready"] and node["is_balanced"] for node in nodes) and all(
                len(node["members"]) == options.nodes for node in nodes
            ):
                break
        yield cluster


def load_corpus(cluster: Cluster, options: argparse.Namespace, count: int) -> list[str]:
    """Returns the names of `count` namespaces, and writes their queries to the directory."""
    marker = options.directory / f"loaded-{count}-{options.rows}"
    if not marker.exists():
        load = ["load", f"--url={','.join(cluster.urls)}", f"--store-url={cluster.store_url}"]
        load += [f"--namespaces={count}", f"--rows={options.rows}", "--concurrency=16"]
        generate = ["generate", "--namespaces=1", f"--output={options.directory}/queries"]
        for arguments in (load, [*generate, f"--rows={min(options.rows, 50_000)}"]):
            subprocess.run([options.binary, "bench", *arguments], check=True, capture_output=True)
        marker.touch()
    return [f"bench-uniform{options.rows}-seed0-{index}" for index in range(count)]


def iter_queries(options: argparse.Namespace) -> Iterator[tuple[str, Json]]:
    """Yields the class and the body of each query of the mix."""
    source = options.directory / f"queries/bench-uniform{min(options.rows, 50_000)}-seed0-0"
    texts = [json.loads(line)["text"] for line in (source / "queries.jsonl").open()]
    vectors = numpy.load(source / "queries.npy")
    page = {"top_k": 10, "include_attributes": ["path", "text"]}
    for query_class in itertools.cycle(CLASSES):
        index = random.randrange(len(texts))
        nearest = page | {
            "rank_by": ["vector", "ANN", vectors[index].round(5).astype(float).tolist()]
        }
        keyword = page | {"rank_by": ["text", "BM25", texts[index]]}
        bodies: dict[str, Json] = {
            "vector": nearest,
            "keyword": keyword,
            "filtered": nearest | {"filters": ["language", "Eq", "py"]},
            "hybrid": {"queries": [nearest, keyword], "rerank_by": ["RRF"], "limit": 10},
        }
        yield query_class, bodies[query_class]


def print_summary(label: str, samples: list[tuple[str, Json]], has_classes: bool = False) -> None:
    times = sorted(response["ms"] for _, response in samples)
    rounds, requests, byte_counts = (
        [response["performance"][f"storage_{field}"] for _, response in samples]
        for field in ("round_trips", "requests", "bytes")
    )
    print(
        f"{label}: n {len(times)}, p50 {statistics.median(times):.2f}, "
        f"mean {statistics.mean(times):.2f}, p99 {times[int(0.99 * len(times))]:.1f} ms; "
        f"rounds {statistics.mean(rounds):.2f} (max {max(rounds)}), "
        f"{statistics.mean(requests):.1f} GETs, {statistics.mean(byte_counts) / 1e6:.1f} MB",
        flush=True,
    )
    for query_class in dict.fromkeys(CLASSES) if has_classes else []:
        print_summary(
            f"  {query_class}", [sample for sample in samples if sample[0] == query_class]
        )


def measure_namespaces(cluster: Cluster, options: argparse.Namespace) -> None:
    sources = load_corpus(cluster, options, min(options.count, SOURCE_COUNT_MAX))
    copies = [f"copy-{options.rows}-{index}" for index in range(len(sources), options.count)]
    neighbor = f"neighbor-{options.rows}"
    for name, source in zip([*copies, neighbor], itertools.cycle(sources)):
        copy = {"copy_from_namespace": {"source_namespace": source, "replace": True}}
        marker = options.directory / name
        if not marker.exists():
            cluster.post(f"/v2/namespaces/{name}", copy)
            marker.touch()
    names, queries = sources + copies, iter_queries(options)

    def send_query() -> tuple[str, Json]:
        query_class, body = next(queries)
        return query_class, cluster.post("/v2/query", body | {"namespaces": names})

    def query_neighbor(query_class: str, body: Json) -> tuple[str, Json]:
        time.sleep(NEIGHBOR_DELAY_SECONDS)
        return query_class, cluster.post(f"/v2/namespaces/{neighbor}/query", body)

    cluster.set_profile("brief")
    samples, neighbor_samples, neighbor_queries = [], [], iter_queries(options)
    with ThreadPoolExecutor(1) as pool:
        for _ in range(options.cold_count):
            cluster.call_nodes("POST", "/admin/drop-caches")
            neighbor_sample = pool.submit(query_neighbor, *next(neighbor_queries))
            samples.append(send_query())
            neighbor_samples.append(neighbor_sample.result())
    if samples:
        print_summary("cold", samples, options.classes)
        print_summary("a cold neighbor meanwhile", neighbor_samples)
    if not options.warm_count:
        return
    cluster.warm_caches(names)
    for _ in range(20):
        send_query()
    cpu_ms = cluster.get_cpu_ms()
    samples = [send_query() for _ in range(options.warm_count)]
    cpu_ms = (cluster.get_cpu_ms() - cpu_ms) / len(samples)
    print_summary("warm", samples, options.classes)
    found_count = 0
    for _, body in itertools.islice((query for query in queries if query[0] == "vector"), 10):
        body |= {"namespaces": sources}
        exact = {"rank_by": ["vector", "kNN", body["rank_by"][2]], "filters": ["id", "Gte", 0]}
        distance_max = cluster.post("/v2/query", body | exact)["rows"][-1]["$dist"]
        rows = cluster.post("/v2/query", body)["rows"]
        found_count += sum(row["$dist"] <= distance_max + 1e-6 for row in rows)
    print(f"{cpu_ms:.1f} ms of CPU for each warm query; recall@10 {found_count / 100:.2f}")


def read_files(cluster: Cluster, base: str, row_count: int, file_count: int) -> list[Json]:
    """Returns the rows of `file_count` random files of `base`."""
    path = f"/v2/namespaces/{base}/query"
    query = {"top_k": 10_000, "include_attributes": True, "vector_encoding": "base64"}
    ids = random.sample(range(row_count), file_count)
    paths = [
        row["path"] for row in cluster.post(path, query | {"filters": ["id", "In", ids]})["rows"]
    ]
    rows: list[Json] = cluster.post(path, query | {"filters": ["path", "In", paths]})["rows"]
    for row in rows:
        elements = numpy.frombuffer(base64.b64decode(row["vector"]), numpy.float16)
        row["vector"] = base64.b64encode(elements.astype(numpy.float32).tobytes()).decode()
    return rows


def measure_overlays(cluster: Cluster, options: argparse.Namespace) -> None:
    [base] = load_corpus(cluster, options, 1)
    names, queries = [f"overlay-{index}" for index in range(options.count)], iter_queries(options)
    cluster.warm_caches([base])

    def create_overlay(name: str) -> int:
        """Edits 1 to 40 files, and deletes one more. Returns the bytes of its vectors and text."""
        rows = read_files(cluster, base, options.rows, int(41 ** random.random()) + 1)
        tombstone = {"id": rows[0]["id"], "path": rows[0]["path"], "is_deleted": True}
        rows = [row for row in rows if row["path"] != tombstone["path"]]
        body = {"upsert_rows": [*rows, tombstone], "schema": SCHEMA, "allow_missing_vectors": True}
        cluster.post(f"/v2/namespaces/{name}", body | {"distance_metric": "cosine_distance"})
        return sum(2 * 768 + len(row["text"]) for row in rows)

    marker = options.directory / f"overlays-{options.count}"
    if not marker.exists():
        with ThreadPoolExecutor(16) as pool:
            marker.write_text(str(sum(pool.map(create_overlay, names))))

    def send_query(query_class: str, body: Json, name: str | None) -> tuple[str, Json]:
        overlay = {"namespace": name, "shadow_by": "path", "tombstone_attribute": "is_deleted"}
        body = body | ({"overlay": overlay} if name else {})
        return query_class, cluster.post(f"/v2/namespaces/{base}/query", body)

    def save_files(is_stopped: threading.Event) -> int:
        save_count = 0
        while not is_stopped.wait(SAVE_INTERVAL_SECONDS):
            rows = read_files(cluster, base, options.rows, 1)
            body = {"delete_by_filter": ["path", "Eq", rows[0]["path"]], "upsert_rows": rows}
            cluster.post(f"/v2/namespaces/{base}", body)
            save_count += 1
        return save_count

    # The second query of a namespace fences its head, and the third needs no read.
    with ThreadPoolExecutor(16) as pool:
        for _ in range(3):
            query = next(queries)
            list(pool.map(functools.partial(send_query, *query), names))
    cluster.warm_caches(names)
    pairs, is_stopped = [], threading.Event()
    weights = [1 / rank for rank in range(1, len(names) + 1)]
    with ThreadPoolExecutor(1) as pool:
        saves = pool.submit(save_files, is_stopped)
        try:
            # The second of two equal queries is faster, so they take turns.
            for index, name in enumerate(random.choices(names, weights, k=options.warm_count)):
                query, step = next(queries), 1 - 2 * (index // len(CLASSES) % 2)
                pairs.append([send_query(*query, each) for each in [None, name][::step]][::step])
        finally:
            is_stopped.set()
    for index, label in enumerate(["warm base", "warm overlay"] if pairs else []):
        print_summary(label, [pair[index] for pair in pairs], options.classes)
    pairs = []
    for name in random.choices(names, k=options.cold_count):
        query, pair = next(queries), []
        for each in [None, name]:
            cluster.call_nodes("POST", "/admin/drop-caches")
            pair.append(send_query(*query, each))
        pairs.append(pair)
    for index, label in enumerate(["cold base", "cold overlay"] if pairs else []):
        print_summary(label, [pair[index] for pair in pairs])
    rounds = [
        [sample[1]["performance"]["storage_round_trips"] for sample in pair] for pair in pairs
    ]
    print(f"added rounds: {dict(Counter(overlay - alone for alone, overlay in rounds))}")
    stored_bytes, edited_bytes = cluster.count_stored_bytes("/overlay-"), int(marker.read_text())
    print(
        f"after {saves.result()} commits to the base, "
        f"the overlays store {stored_bytes / 1e6:.1f} MB "
        f"for {edited_bytes / 1e6:.1f} MB of vectors and text"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("directory", type=Path)
    parser.add_argument("scenario", choices=["namespaces", "overlays"])
    parser.add_argument("--count", type=int, default=25, help="namespaces or overlays")
    parser.add_argument(
        "--rows", type=int, default=50_000, help="of each namespace, or of the base"
    )
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--memory", default="8GiB", help="the cache of each node")
    parser.add_argument("--warm-count", type=int, default=1000)
    parser.add_argument("--cold-count", type=int, default=40)
    parser.add_argument("--classes", action="store_true", help="also report each query class")
    options = parser.parse_args()
    measure = {"namespaces": measure_namespaces, "overlays": measure_overlays}[options.scenario]
    with start_cluster(options) as cluster:
        measure(cluster, options)


if __name__ == "__main__":
    main()
