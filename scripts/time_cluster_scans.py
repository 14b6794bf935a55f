#!/usr/bin/env python3
"""Measures the latency of regex, substring, phrase and listing queries on a cluster, warm and cold.

The rows are chunks of the Rust files below --sources, repeated as needed, with short random
vectors. Each answer is checked against a scan. The queries take turns among the nodes, which must
be otherwise idle and have no API keys.
"""

import argparse
import base64
import itertools
import random
import re
import statistics
import struct
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from query_scan import Json, check_responses
from time_operators import BATCH_ROW_COUNT, Node, print_table

DIMENSION_COUNT = 16
CHUNK_LENGTH_MIN = 480
FILE_LENGTH_MAX = 200_000
WARMUP_COUNT = 3
WARM_SAMPLE_COUNT = 10
COLD_SAMPLE_COUNT = 3
FILTERS = {
    "literal": ["text", "Regex", "spawn_blocking"],
    "frequent literal": ["text", "Regex", r"\.unwrap\(\)"],
    "assignment": ["text", "Regex", r"\w+\s*=\s*\w+\("],
    "date": ["text", "Regex", r"\d{4}-\d{2}-\d{2}"],
    "substring": ["text", "Glob", "*impl<T>*"],
    "phrase": ["text", "ContainsTokenSequence", "is not a"],
}
SCHEMA = {
    "vector": {"type": f"[{DIMENSION_COUNT}]f16", "ann": True},
    "text": {
        "type": "string",
        "full_text_search": {"tokenizer": "code"},
        "regex": True,
        "glob": True,
    },
}
# The processes that check the answers inherit this.
ROWS: list[Json] = []


def read_chunks(directory: Path) -> list[tuple[str, str]]:
    """Returns the path and the text of each chunk."""
    chunks = []
    for path in sorted(directory.rglob("*.rs")):
        if path.stat().st_size > FILE_LENGTH_MAX:
            continue
        name, text = str(path.relative_to(directory)), ""
        for line in path.read_text("ascii", errors="ignore").splitlines(keepends=True):
            text += line
            if len(text) >= CHUNK_LENGTH_MIN:
                chunks.append((name, text))
                text = ""
    return chunks


def generate_vector(generator: random.Random) -> str:
    elements = (generator.random() for _ in range(DIMENSION_COUNT))
    return base64.b64encode(struct.pack(f"<{DIMENSION_COUNT}f", *elements)).decode()


def create_rows(chunks: list[tuple[str, str]], row_count: int) -> list[Json]:
    generator = random.Random(0)
    copies = ((index, chunk) for index in itertools.count() for chunk in chunks)
    return [
        {
            "id": row_id,
            "vector": generate_vector(generator),
            "path": f"{copy_index}/{path}",
            "text": text + "\n" * copy_index,
        }
        for row_id, (copy_index, (path, text)) in zip(range(row_count), copies, strict=False)
    ]


def list_queries() -> dict[str, Json]:
    page = {"rank_by": ["id", "asc"], "top_k": 10, "include_attributes": ["path", "text"]}
    shapes: dict[str, Json] = {
        "count": {"aggregate_by": {"count": ["Count"]}},
        "top 10": page,
        "BM25": page | {"rank_by": ["text", "BM25", "blocking task on the runtime thread pool"]},
        "ANN": page | {"rank_by": ["vector", "ANN", generate_vector(random.Random(1))]},
    }
    pairs = itertools.product(shapes.items(), FILTERS.items())
    queries = {f"{a}, {b}": shape | {"filters": operand} for (a, shape), (b, operand) in pairs}
    listing = {"filters": ["path", "Gte", "1/"], "top_k": 1000, "include_attributes": ["path"]}
    return queries | {"list 1,000 rows": page | listing}


def check_answers(query: Json, responses: list[Json]) -> None:
    check_responses(ROWS, query, responses)


def time_query(node: Node, name: str, query: Json) -> tuple[float, Json]:
    """Returns the latency in milliseconds, and the response."""
    start_time = time.perf_counter()
    response = node.send_query(name, query)
    return 1000 * (time.perf_counter() - start_time), response


def measure_queries(urls: list[str], name: str, queries: dict[str, Json]) -> dict[str, list[Json]]:
    """Prints the table, and returns some responses to each query."""
    nodes = list(map(Node, urls))
    turns = itertools.cycle(nodes)
    cells: dict[str, dict[str, str]] = {label: {name: label} for label in queries}
    responses = {}
    nodes[0].warm_cache(name)
    for node in nodes:
        while node.get_metric("active_prefetches") > 0:
            time.sleep(0.5)
    for label, query in queries.items():
        for _ in range(WARMUP_COUNT):
            time_query(next(turns), name, query)
            time.sleep(0.3)
        start_cpu_seconds = sum(node.get_cpu_seconds() for node in nodes)
        samples = [time_query(next(turns), name, query) for _ in range(WARM_SAMPLE_COUNT)]
        cpu_seconds = sum(node.get_cpu_seconds() for node in nodes) - start_cpu_seconds
        latencies, responses[label] = [sample[0] for sample in samples], [samples[0][1]]
        cells[label]["warm ms: median, max"] = (
            f"{statistics.median(latencies):.0f}, {max(latencies):.0f}"
        )
        cells[label]["CPU ms"] = f"{1000 * cpu_seconds / WARM_SAMPLE_COUNT:.0f}"
    for label, query in queries.items():
        samples = []
        for _ in range(COLD_SAMPLE_COUNT):
            for node in nodes:
                node.send_request("POST", "/admin/drop-caches")
            time.sleep(0.2)
            samples.append(time_query(next(turns), name, query))
        latencies, performance = [sample[0] for sample in samples], samples[0][1]["performance"]
        responses[label].append(samples[0][1])
        cells[label] |= {
            "cold ms: min, max": f"{min(latencies):.0f}, {max(latencies):.0f}",
            "rounds": str(performance["storage_round_trips"]),
            "GETs": str(performance["storage_requests"]),
            "MB": f"{performance['storage_bytes'] / 1e6:.0f}",
        }
    rows = list(cells.values())
    print_table({column: [row[column] for row in rows] for column in rows[0]})
    return responses


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("urls", nargs="+", help="base URLs of the nodes")
    parser.add_argument("--sources", type=Path, default=Path.home() / ".cargo/registry/src")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--skip-load", action="store_true", help="reuse the namespace")
    parser.add_argument("--skip-check", action="store_true", help="save a scan for each query")
    parser.add_argument("--match", default="", help="regular expression that selects queries")
    arguments = parser.parse_args()

    name, url = f"bench-scans-{arguments.rows}", arguments.urls[0]
    if not (arguments.skip_load and arguments.skip_check):
        ROWS.extend(create_rows(read_chunks(arguments.sources), arguments.rows))
    if not arguments.skip_load:
        batches = [ROWS[i : i + BATCH_ROW_COUNT] for i in range(0, len(ROWS), BATCH_ROW_COUNT)]
        with ThreadPoolExecutor(3) as threads:
            list(threads.map(lambda rows: Node(url).load_namespace(name, SCHEMA, rows), batches))
    Node(url).wait_until_settled(name)
    queries = {k: query for k, query in list_queries().items() if re.search(arguments.match, k)}
    responses = measure_queries(arguments.urls, name, queries)
    if not arguments.skip_check:
        with ProcessPoolExecutor(8) as processes:
            list(processes.map(check_answers, queries.values(), responses.values()))


if __name__ == "__main__":
    main()
