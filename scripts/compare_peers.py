#!/usr/bin/env python3
"""Compare cold queries with LanceDB and Infino: one simulated store, the same rows and queries.

    pip install lancedb infino numpy
    scripts/compare_peers.py CORPUS_DIRECTORY --executable target/release/coldtier

The corpus directory is described in docs/benchmarks.md. LanceDB has the index with the lowest cold
latency at this size, and the fewest probes with a recall of 0.95 on other queries. Infino has no
such option, and no filter by prefix. A peer's timer covers opening the table and the query on a new
connection. That of coldtier covers an HTTP request to a node whose caches were dropped.
--output appends the table to a CSV file for scripts/plot_cold_latency.py.
"""

import argparse
import csv
import json
import multiprocessing
import os
import re
import shutil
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
from importlib.metadata import version
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import numpy as np

# LanceDB reads these when it is imported. Static keys keep all clients on the loopback store.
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

import infino  # noqa: E402
import lancedb  # noqa: E402
import pyarrow as pa  # noqa: E402
import pyarrow.compute as pc  # noqa: E402
from lancedb.index import FTS, BTree, IvfRq, IvfSq  # noqa: E402

ENGINES = ["coldtier", "LanceDB", "Infino"]
TOP_K = 10
QUERY_KINDS = ["vector", "keyword", "filtered", "hybrid"]
FILTERED_SHARE = 0.05
TIE_TOLERANCE = 1e-4
# Longer than any read that the previous query left in flight.
IDLE_SECONDS = 0.3

RECALL_MIN = 0.95
TUNING_QUERY_COUNT = 40

LANCE_INDEXED_ROWS_MIN = 5000
LANCE_QUANTIZED_ROWS_MIN = 500_000
LANCE_ROWS_PER_QUANTIZED_PARTITION = 8192
LANCE_REFINE_FACTOR = 4
LANCE_BLOCK_SIZE = 1 << 20
LANCE_KEYWORD_BLOCK_SIZE = 4 << 20

INFINO_BATCH_ROW_COUNT = 250_000
# The mode with the lowest latency and the fewest bytes at 50,000 rows.
INFINO_FETCH_MODE = "lazy_foreground_with_background_fill"


@dataclass
class Corpus:
    directory: Path
    chunks: pa.Table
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

    chunks = pa.Table.from_pylist(read_lines("chunks.jsonl")).select(["id", "path", "text"])
    # The peers read punctuation as query syntax.
    texts = [" ".join(re.findall(r"\w+", query["text"])) for query in read_lines("queries.jsonl")]
    vectors = np.load(directory / "vectors.npy", mmap_mode="r")
    return Corpus(directory, chunks, vectors, texts, np.load(directory / "queries.npy"))


def find_path_prefix(corpus: Corpus) -> str:
    """Returns the directory whose share of the rows is nearest to FILTERED_SHARE."""
    row_counts: Counter[Path] = Counter()
    for path, row_count in Counter(corpus.chunks["path"].to_pylist()).items():
        row_counts.update(dict.fromkeys(Path(path).parents[:-1], row_count))
    target_count = FILTERED_SHARE * len(corpus.chunks)
    return f"{min(row_counts, key=lambda directory: abs(row_counts[directory] - target_count))}/"


def create_query(corpus: Corpus, kind: str, index: int, path_prefix: str) -> Query:
    prefix = path_prefix if kind == "filtered" else ""
    return Query(kind, corpus.query_texts[index], corpus.query_vectors[index], prefix)


def create_rows(corpus: Corpus) -> pa.Table:
    vectors = pa.FixedSizeListArray.from_arrays(corpus.vectors.ravel(), corpus.vectors.shape[1])
    return corpus.chunks.append_column("vector", vectors)


def load_coldtier(executable: str, node_url: str, corpus: Corpus) -> PrepareQuery:
    options = [f"--url={node_url}", f"--corpus-dir={corpus.directory}", "--namespaces=1"]
    subprocess.run([executable, "bench", "load", *options, "--disable-backpressure"], check=True)
    namespace_url = f"{node_url}/v2/namespaces/bench-directory{len(corpus.chunks)}-seed0-0"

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


def load_lancedb(store_url: str, corpus: Corpus, path_prefix: str) -> PrepareQuery:
    def connect_database(block_size: int) -> Any:
        options = {"endpoint": store_url, "allow_http": "true", "block_size": str(block_size)}
        return lancedb.connect("s3://lancedb", storage_options=options, session=lancedb.Session())

    row_count = len(corpus.chunks)
    is_quantized = row_count >= LANCE_QUANTIZED_ROWS_MIN
    partition_count = round(
        row_count / LANCE_ROWS_PER_QUANTIZED_PARTITION if is_quantized else row_count**0.5
    )
    table = connect_database(LANCE_BLOCK_SIZE).create_table("comparison", create_rows(corpus))
    if row_count >= LANCE_INDEXED_ROWS_MIN:
        index_type = IvfRq if is_quantized else IvfSq
        vector_index = index_type(distance_type="cosine", num_partitions=partition_count)
        table.create_index("vector", config=vector_index)
        table.create_index("text", config=FTS(with_position=False))
        table.create_index("path", config=BTree())
    table.optimize(cleanup_older_than=timedelta(0))

    def search_table(table: Any, query: Query, probe_count: int) -> list[int]:
        if query.kind == "keyword":
            search = table.search(query.text, query_type="fts", fts_columns="text")
        elif query.kind == "hybrid":
            search = table.search(query_type="hybrid", fts_columns="text")
            search = search.vector(query.vector).text(query.text)
        else:
            search = table.search(query.vector)
        if query.kind != "keyword":
            search = search.distance_type("cosine").nprobes(probe_count)
            search = search.refine_factor(LANCE_REFINE_FACTOR) if is_quantized else search
        if query.path_prefix:
            search = search.where(f"path LIKE '{query.path_prefix}%'", prefilter=True)
        results = search.select(["id", "path", "text"]).limit(TOP_K).to_arrow()
        return results["id"].to_pylist()

    def tune_probe_count(kind: str) -> int:
        indexes = range(-TUNING_QUERY_COUNT, 0)
        queries = [create_query(corpus, kind, index, path_prefix) for index in indexes]
        expected_ids = [find_neighbors(corpus, query) for query in queries]
        probe_count = 8
        while probe_count < partition_count:
            results = (search_table(table, query, probe_count) for query in queries)
            if statistics.mean(map(compute_recall, expected_ids, results)) >= RECALL_MIN:
                break
            probe_count += probe_count // 4
        print(f"LanceDB, {kind}: {probe_count} probes of {partition_count} partitions")
        return probe_count

    probe_count, filtered_probe_count = map(tune_probe_count, ["vector", "filtered"])

    def prepare_query(query: Query) -> Callable[[], list[int]]:
        block_size = LANCE_KEYWORD_BLOCK_SIZE if query.kind == "keyword" else LANCE_BLOCK_SIZE
        database = connect_database(block_size)
        count = filtered_probe_count if query.path_prefix else probe_count
        return lambda: search_table(database.open_table("comparison"), query, count)

    return prepare_query


def connect_infino(store_url: str, **cache_options: str) -> Any:
    options = {
        "aws_endpoint": store_url,
        "aws_allow_http": "true",
        "aws_region": os.environ["AWS_REGION"],
        "aws_access_key_id": os.environ["AWS_ACCESS_KEY_ID"],
        "aws_secret_access_key": os.environ["AWS_SECRET_ACCESS_KEY"],
    }
    return infino.connect("s3://infino/data", storage_options=options, **cache_options)


def serve_infino_query(store_url: str, cache_directory: Path, pipe: Connection) -> None:
    """Answers one query and exits, which ends the background fill of the cache."""
    cache_options = {"cache_dir": str(cache_directory), "cold_fetch_mode": INFINO_FETCH_MODE}
    database = connect_infino(store_url, **cache_options)
    pipe.send(None)
    query = pipe.recv()
    table, vector = database.open_table("comparison"), query.vector.tolist()
    searches = {
        "vector": partial(table.vector_search, "vector", vector),
        "keyword": partial(table.bm25_search, "text", query.text),
        "hybrid": partial(table.hybrid_search, "text", query.text, "vector", vector),
    }
    pipe.send(searches[query.kind](TOP_K, projection=["id", "path", "text"])["id"].to_pylist())
    os._exit(0)


def load_infino(store_url: str, corpus: Corpus, cache_directory: Path) -> PrepareQuery:
    dimension_count = corpus.vectors.shape[1]
    types = {"id": pa.int64(), "path": pa.large_utf8(), "text": pa.large_utf8()}
    types["vector"] = pa.list_(pa.float32(), dimension_count)
    schema = pa.schema([pa.field(*item, nullable=False) for item in types.items()])
    indexes = infino.IndexSpec().fts("text").vector("vector", dimension_count, "cosine")
    table = connect_infino(store_url).create_table("comparison", schema, indexes)
    rows = create_rows(corpus)
    for start in range(0, len(rows), INFINO_BATCH_ROW_COUNT):
        table.append(rows.slice(start, INFINO_BATCH_ROW_COUNT).cast(schema))
    table.optimize()
    table.gc(0)

    def execute_query(pipe: Connection, query: Query) -> list[int]:
        pipe.send(query)
        return pipe.recv()

    def prepare_query(query: Query) -> Callable[[], list[int]]:
        for process in multiprocessing.active_children():
            process.join()
        shutil.rmtree(cache_directory, ignore_errors=True)
        pipe, child_pipe = multiprocessing.Pipe()
        arguments = (store_url, cache_directory, child_pipe)
        context = multiprocessing.get_context("spawn")
        context.Process(target=serve_infino_query, args=arguments, daemon=True).start()
        pipe.recv()
        return partial(execute_query, pipe, query)

    return prepare_query


def find_neighbors(corpus: Corpus, query: Query) -> set[int]:
    """Returns the ids of the nearest matches, and of their ties."""
    is_match = pc.starts_with(corpus.chunks["path"], query.path_prefix).to_numpy()
    similarities = np.where(is_match, corpus.vectors @ query.vector, -np.inf)
    bound = np.partition(similarities, -TOP_K)[-TOP_K] - TIE_TOLERANCE
    return set(corpus.chunks["id"].to_numpy()[is_match & (similarities >= bound)].tolist())


def compute_recall(expected_ids: set[int], ids: list[int]) -> float:
    return len(expected_ids.intersection(ids)) / min(TOP_K, len(expected_ids))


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
    has_recall = query.kind in ["vector", "filtered"]
    recall = compute_recall(find_neighbors(corpus, query), ids) if has_recall else float("nan")
    return Sample(milliseconds, count_round_trips(entries), len(entries), megabytes, recall)


def summarize_samples(samples: list[Sample]) -> dict[str, float]:
    times = [sample.milliseconds for sample in samples]
    return {
        "samples": len(samples),
        "p50_ms": round(statistics.median(times)),
        "max_ms": round(max(times)),
        "round_trips": statistics.median_high(sample.round_trip_count for sample in samples),
        "requests": round(statistics.mean(sample.request_count for sample in samples), 1),
        "megabytes": round(statistics.mean(sample.megabytes for sample in samples), 1),
        "recall": round(float(np.mean([sample.recall for sample in samples])), 3),
    }


def append_record(path: Path, record: dict[str, Any]) -> None:
    with path.open("a", newline="") as file:
        writer = csv.DictWriter(file, record, lineterminator="\n")
        if file.tell() == 0:
            writer.writeheader()
        writer.writerow(record)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("--executable", default="target/release/coldtier")
    parser.add_argument("--samples", type=int, default=20, help="cold queries of each kind")
    parser.add_argument("--engines", nargs="+", choices=ENGINES, default=ENGINES)
    parser.add_argument("--output", type=Path, help="CSV file that the results are appended to")
    arguments = parser.parse_args()
    executable, corpus = arguments.executable, load_corpus(arguments.corpus_directory)
    path_prefix = find_path_prefix(corpus)

    with ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        store_options = [f"--data-dir={directory}/store", "--profile=instant"]
        store_url = stack.enter_context(start_server(executable, "simstore", *store_options))
        node_options = [f"--store=s3://coldtier?endpoint={store_url}", "--disk-cache-size=0"]
        node_url = stack.enter_context(
            start_server(executable, "serve", f"--cache-dir={directory}", *node_options)
        )
        loaders = {
            "coldtier": partial(load_coldtier, executable, node_url, corpus),
            "LanceDB": partial(load_lancedb, store_url, corpus, path_prefix),
            "Infino": partial(load_infino, store_url, corpus, Path(directory, "infino")),
        }
        engines = {engine: loaders[engine]() for engine in arguments.engines}
        settings = send_request("GET", f"{store_url}/_admin/settings")
        send_request("PUT", f"{store_url}/_admin/settings", settings | {"profile": "brief"})

        print(f"LanceDB {version('lancedb')}, Infino {version('infino')}, filter {path_prefix}")
        for kind in QUERY_KINDS:
            names = [engine for engine in engines if (engine, kind) != ("Infino", "filtered")]
            samples: dict[str, list[Sample]] = {engine: [] for engine in names}
            for index in range(arguments.samples):
                query = create_query(corpus, kind, index, path_prefix)
                for engine in names:
                    samples[engine].append(measure_query(store_url, corpus, engines[engine], query))
                    # This stops the prefetch, which would compete with the next query.
                    send_request("POST", f"{node_url}/admin/drop-caches")
            for engine in names:
                labels = {"engine": engine, "rows": len(corpus.chunks), "query": kind}
                record = labels | summarize_samples(samples[engine])
                print(*(f"{name}={value}" for name, value in record.items()), flush=True)
                if arguments.output:
                    append_record(arguments.output, record)


if __name__ == "__main__":
    main()
