#!/usr/bin/env python3
"""Compare cold queries with LanceDB: one simulated store, the same rows and queries, in turn.

    pip install lancedb numpy
    scripts/compare_lancedb.py CORPUS_DIRECTORY --executable target/release/coldtier

The corpus directory is described in docs/benchmarks.md. LanceDB has the configuration with the
lowest cold latency at recall 0.95 for 50,000 rows. Its timer covers opening the table and the query
in a new session. That of coldtier covers an HTTP request to a node whose caches were dropped.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from datetime import timedelta
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

# LanceDB reads these when it is imported. Static keys keep both clients on the loopback store.
os.environ.update(
    AWS_ACCESS_KEY_ID="comparison",
    AWS_SECRET_ACCESS_KEY="comparison",
    AWS_REGION="us-east-1",
    AWS_ALLOW_HTTP="true",
    AWS_EC2_METADATA_DISABLED="true",
    LANCE_IO_THREADS="256",
    LANCE_CPU_THREADS="64",
    LANCEDB_LOG="error",
)

import lancedb  # noqa: E402
import pyarrow as pa  # noqa: E402
from lancedb.index import FTS, BTree, IvfSq  # noqa: E402

TOP_K = 10
QUERY_KINDS = ["vector", "keyword", "filtered", "hybrid"]
FILTERED_SHARE = 0.05
TIE_TOLERANCE = 1e-4
BATCH_ROW_COUNT = 2000
SETTLE_TIMEOUT_SECONDS = 600
# Longer than any read that the previous query left in flight.
IDLE_SECONDS = 0.3

LANCE_PARTITION_COUNT = 224
LANCE_PROBE_COUNT = 24
LANCE_FILTERED_PROBE_COUNT = 128
LANCE_BLOCK_SIZE = 1 << 20
LANCE_KEYWORD_BLOCK_SIZE = 4 << 20


@dataclass
class Corpus:
    chunks: list[dict[str, Any]]
    vectors: np.ndarray
    query_texts: list[str]
    query_vectors: np.ndarray


@dataclass
class Query:
    kind: str
    text: str
    vector: np.ndarray
    path_prefix: str


@dataclass
class Sample:
    milliseconds: float
    round_trip_count: int
    request_count: int
    megabytes: float
    recall: float


# Empties the caches, and returns the timed part of a query, which returns the ids of its rows.
PrepareQuery = Callable[[Query], Callable[[], list[int]]]


def send_request(method: str, url: str, body: Any = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Content-Type": "application/json"}, method=method)
    with urllib.request.urlopen(request) as response:
        return json.loads(response.read() or "null")


@contextmanager
def start_server(*command: str) -> Iterator[str]:
    """Runs a coldtier server on a free loopback port, and yields its URL."""
    arguments = [*command, "--listen", "127.0.0.1:0", "--log", "warn"]
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            yield process.stdout.readline().split()[-1]
        finally:
            process.kill()


def load_corpus(directory: Path) -> Corpus:
    def read_lines(name: str) -> list[dict[str, Any]]:
        with (directory / name).open() as file:
            return [json.loads(line) for line in file]

    chunks = [chunk | {"id": index} for index, chunk in enumerate(read_lines("chunks.jsonl"))]
    texts = [query["text"] for query in read_lines("queries.jsonl")]
    vectors, query_vectors = (np.load(directory / name) for name in ["vectors.npy", "queries.npy"])
    return Corpus(chunks, vectors, texts, query_vectors)


def find_path_prefix(corpus: Corpus) -> str:
    """Returns the directory whose share of the rows is nearest to FILTERED_SHARE."""
    paths = (Path(chunk["path"]) for chunk in corpus.chunks)
    row_counts = Counter(parent for path in paths for parent in path.parents[:-1])
    target_count = FILTERED_SHARE * len(corpus.chunks)
    return f"{min(row_counts, key=lambda directory: abs(row_counts[directory] - target_count))}/"


def load_coldtier(node_url: str, corpus: Corpus) -> PrepareQuery:
    namespace_url = f"{node_url}/v2/namespaces/comparison"
    schema = {
        "vector": {"type": f"[{corpus.vectors.shape[1]}]f16", "ann": True},
        "text": {"type": "string", "full_text_search": {"tokenizer": "code"}},
    }
    for start in range(0, len(corpus.chunks), BATCH_ROW_COUNT):
        batch = corpus.chunks[start : start + BATCH_ROW_COUNT]
        rows = [chunk | {"vector": corpus.vectors[chunk["id"]].tolist()} for chunk in batch]
        body = {"upsert_rows": rows, "schema": schema, "distance_metric": "cosine_distance"}
        send_request("POST", namespace_url, body)
    deadline = time.monotonic() + SETTLE_TIMEOUT_SECONDS
    metadata_url = f"{node_url}/v1/namespaces/comparison/metadata"
    while send_request("GET", metadata_url)["index"]["status"] != "up-to-date":
        if time.monotonic() > deadline:
            raise TimeoutError(f"compaction did not finish within {SETTLE_TIMEOUT_SECONDS} s")
        time.sleep(1)

    def execute_query(query: Query) -> list[int]:
        common = {"top_k": TOP_K, "include_attributes": ["path", "text"]}
        nearest = common | {"rank_by": ["vector", "ANN", query.vector.tolist()]}
        keyword = common | {"rank_by": ["text", "BM25", query.text]}
        bodies = {
            "vector": nearest,
            "keyword": keyword,
            "filtered": nearest | {"filters": ["path", "Glob", f"{query.path_prefix}**"]},
            "hybrid": {"queries": [nearest, keyword], "rerank_by": ["RRF"], "limit": TOP_K},
        }
        response = send_request("POST", f"{namespace_url}/query", bodies[query.kind])
        return [row["id"] for row in response.get("results", [response])[0]["rows"]]

    def prepare_query(query: Query) -> Callable[[], list[int]]:
        send_request("POST", f"{node_url}/admin/drop-caches")
        return partial(execute_query, query)

    return prepare_query


def load_lancedb(store_url: str, corpus: Corpus) -> PrepareQuery:
    def connect_database(block_size: int) -> Any:
        options = {"endpoint": store_url, "allow_http": "true", "block_size": str(block_size)}
        return lancedb.connect("s3://lancedb", storage_options=options, session=lancedb.Session())

    vectors = pa.FixedSizeListArray.from_arrays(corpus.vectors.ravel(), corpus.vectors.shape[1])
    rows = pa.Table.from_pylist(corpus.chunks).append_column("vector", vectors)
    table = connect_database(LANCE_BLOCK_SIZE).create_table("comparison", rows)
    vector_index = IvfSq(distance_type="cosine", num_partitions=LANCE_PARTITION_COUNT)
    table.create_index("vector", config=vector_index)
    table.create_index("text", config=FTS(with_position=False))
    table.create_index("path", config=BTree())
    table.optimize(cleanup_older_than=timedelta(0))

    def execute_query(database: Any, query: Query) -> list[int]:
        table = database.open_table("comparison")
        if query.kind == "keyword":
            search = table.search(query.text, query_type="fts")
        elif query.kind == "hybrid":
            search = table.search(query_type="hybrid").vector(query.vector).text(query.text)
        else:
            search = table.search(query.vector)
        if query.kind != "keyword":
            probe_count = LANCE_FILTERED_PROBE_COUNT if query.path_prefix else LANCE_PROBE_COUNT
            search = search.distance_type("cosine").nprobes(probe_count)
        if query.path_prefix:
            search = search.where(f"path LIKE '{query.path_prefix}%'", prefilter=True)
        results = search.select(["id", "path", "text"]).limit(TOP_K).to_arrow()
        return results["id"].to_pylist()

    def prepare_query(query: Query) -> Callable[[], list[int]]:
        block_size = LANCE_KEYWORD_BLOCK_SIZE if query.kind == "keyword" else LANCE_BLOCK_SIZE
        return partial(execute_query, connect_database(block_size), query)

    return prepare_query


def compute_recall(corpus: Corpus, query: Query, ids: list[int]) -> float:
    if query.kind in ["keyword", "hybrid"]:
        return float("nan")
    is_match = [chunk["path"].startswith(query.path_prefix) for chunk in corpus.chunks]
    similarities = np.where(is_match, corpus.vectors @ query.vector, -np.inf)
    bound = np.partition(similarities, -TOP_K)[-TOP_K] - TIE_TOLERANCE
    return float(np.sum(similarities[ids] >= bound)) / TOP_K


def count_round_trips(entries: list[dict[str, Any]]) -> int:
    """Returns the length of the longest chain of requests that do not overlap."""
    round_trip_count = chain_end = 0
    for end, start in sorted((entry["end_micros"], entry["start_micros"]) for entry in entries):
        if start >= chain_end:
            round_trip_count, chain_end = round_trip_count + 1, end
    return round_trip_count


def measure_query(store_url: str, corpus: Corpus, prepare: PrepareQuery, query: Query) -> Sample:
    execute_query = prepare(query)
    time.sleep(IDLE_SECONDS)
    sequence = send_request("GET", f"{store_url}/_admin/counters")["next_log_sequence"]
    start = time.perf_counter()
    ids = execute_query()
    milliseconds = (time.perf_counter() - start) * 1e3
    log = send_request("GET", f"{store_url}/_admin/log?from_sequence={sequence}")
    # Only coldtier's requests have a priority, which sets its lease and prefetch reads apart.
    entries = [entry for entry in log["entries"] if entry["priority"] in [None, "query"]]
    megabytes = sum(entry["response_bytes"] for entry in entries) / 1e6
    recall = compute_recall(corpus, query, ids)
    return Sample(milliseconds, count_round_trips(entries), len(entries), megabytes, recall)


def print_summary(kind: str, engine: str, samples: list[Sample]) -> None:
    times = [sample.milliseconds for sample in samples]
    print(
        f"{kind:9} {engine:9} {statistics.median(times):7.0f} {max(times):7.0f}"
        f" {statistics.median(sample.round_trip_count for sample in samples):12.0f}"
        f" {statistics.mean(sample.request_count for sample in samples):9.1f}"
        f" {statistics.mean(sample.megabytes for sample in samples):6.1f}"
        f" {float(np.mean([sample.recall for sample in samples])):7.3f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("--executable", default="target/release/coldtier")
    parser.add_argument("--samples", type=int, default=20, help="cold queries of each kind")
    arguments = parser.parse_args()
    corpus = load_corpus(arguments.corpus_directory)
    path_prefix = find_path_prefix(corpus)

    with ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        store_options = [f"--data-dir={directory}/store", "--profile=instant"]
        store_url = stack.enter_context(
            start_server(arguments.executable, "simstore", *store_options)
        )
        node_options = [f"--store=s3://coldtier?endpoint={store_url}", "--disk-cache-size=0"]
        node_url = stack.enter_context(
            start_server(arguments.executable, "serve", f"--cache-dir={directory}", *node_options)
        )
        engines = {
            "coldtier": load_coldtier(node_url, corpus),
            "LanceDB": load_lancedb(store_url, corpus),
        }
        settings = send_request("GET", f"{store_url}/_admin/settings")
        send_request("PUT", f"{store_url}/_admin/settings", settings | {"profile": "brief"})

        print(f"{len(corpus.chunks)} rows, LanceDB {lancedb.__version__}, filter {path_prefix}")
        print("query     engine     p50 ms  max ms  round trips  requests     MB  recall")
        for kind in QUERY_KINDS:
            samples: dict[str, list[Sample]] = {engine: [] for engine in engines}
            for index in range(arguments.samples):
                prefix = path_prefix if kind == "filtered" else ""
                text = corpus.query_texts[index].replace('"', " ")
                query = Query(kind, text, corpus.query_vectors[index], prefix)
                for engine, prepare in engines.items():
                    samples[engine].append(measure_query(store_url, corpus, prepare, query))
                    # This stops the prefetch, which would compete with the next query.
                    send_request("POST", f"{node_url}/admin/drop-caches")
            for engine in engines:
                print_summary(kind, engine, samples[engine])


if __name__ == "__main__":
    main()
