#!/usr/bin/env python3
"""Measures every filter operator, ordering, score expression and aggregate, warm and cold.

It loads one synthetic namespace for each row count into the node at each URL, and checks every
answer against a scan. It prints a Markdown table of the node's CPU time per cached query, and of
the storage reads and latency after the node's caches were dropped. The nodes take turns, and must
be otherwise idle.
"""

import argparse
import http.client
import itertools
import json
import random
import re
import time
from typing import Any
from urllib.parse import urlsplit

from query_scan import Json, check_responses

BATCH_ROW_COUNT = 25_000
DIMENSION_COUNT = 32
MEASUREMENT_SECONDS = 0.4
FIRST_TIMESTAMP = 1_700_000_000
LANGUAGES = ["python", "rust", "go", "java", "c", "ruby", "swift", "kotlin"]
WORDS = [f"word{rank}" for rank in range(50_000)]
CUMULATIVE_WORD_WEIGHTS = list(itertools.accumulate(1 / rank for rank in range(1, len(WORDS) + 1)))
SCHEMA = {
    "path": {"type": "string", "filterable": True, "glob": True, "regex": True},
    "modified": "datetime",
    "weight": "float",
    "text": {"type": "string", "full_text_search": {"tokenizer": "code"}},
}


def create_row(generator: random.Random, row_id: int) -> Json:
    """Ten rows share a path, and `modified` and `weight` are nearly unique."""
    file_index = row_id // 10
    extension = ["py", "rs", "go"][file_index % 3]
    modified = time.gmtime(FIRST_TIMESTAMP + generator.randrange(10**8))
    return {
        "id": row_id,
        "vector": [round(generator.gauss(0, 1), 3) for _ in range(DIMENSION_COUNT)],
        "path": f"src/package{file_index % 10}/module{file_index % 97}/f{file_index}.{extension}",
        "language": generator.choice(LANGUAGES) if generator.random() < 0.95 else None,
        "line": generator.randrange(2000),
        "modified": time.strftime("%Y-%m-%dT%H:%M:%SZ", modified),
        "weight": generator.random(),
        "groups": generator.sample(range(100), 3),
        "text": " ".join(generator.choices(WORDS, cum_weights=CUMULATIVE_WORD_WEIGHTS, k=40)),
    }


def list_filters() -> dict[str, list[Any]]:
    is_rust, is_early = ["language", "Eq", "rust"], ["line", "Lt", 1000]
    return {
        "Eq": is_rust,
        "NotEq": ["language", "NotEq", "rust"],
        "Eq null": ["language", "Eq", None],
        "Lt, Lte": is_early,
        "Gt, Gte on unique values": ["modified", "Gte", "2025-06-01"],
        "Gt on id": ["id", "Gt", 50],
        "In, 100 values": ["line", "In", list(range(0, 2000, 20))],
        "NotIn, 100 values": ["line", "NotIn", list(range(0, 2000, 20))],
        "Contains": ["groups", "Contains", 7],
        "NotContains": ["groups", "NotContains", 7],
        "ContainsAny, 10 values": ["groups", "ContainsAny", list(range(10))],
        "NotContainsAny, 10 values": ["groups", "NotContainsAny", list(range(10))],
        "AnyLt, AnyLte": ["groups", "AnyLt", 50],
        "AnyGt, AnyGte": ["groups", "AnyGte", 90],
        "Glob, prefix": ["path", "Glob", "src/package3/**"],
        "Glob, suffix": ["path", "Glob", "**/*.rs"],
        "NotGlob, three wildcards": ["path", "NotGlob", "**/module1*/*.rs"],
        "IGlob, NotIGlob": ["path", "IGlob", "SRC/Package3/**"],
        "Regex": ["path", "Regex", r"module\d7/.*\.go$"],
        "ContainsAllTokens": ["text", "ContainsAllTokens", "word1 word20 word300"],
        "ContainsAnyToken": ["text", "ContainsAnyToken", "word1 word20 word300"],
        "ContainsAnyToken, prefix": [
            "text",
            "ContainsAnyToken",
            "word12",
            {"last_as_prefix": True},
        ],
        "ContainsTokenSequence": ["text", "ContainsTokenSequence", "word20 word300"],
        "ContainsTokenSequence, common": ["text", "ContainsTokenSequence", "word1 word2"],
        "And, Or, Not": ["And", [is_early, ["Or", [is_rust, ["Not", ["groups", "Contains", 7]]]]]],
    }


def list_rankings() -> dict[str, Json]:
    vector = [1.0] * DIMENSION_COUNT
    bm25 = ["text", "BM25", "word1 word20 word300 word4000"]
    other_bm25 = ["text", "BM25", "word5 word600"]
    age = ["Dist", ["Attribute", "modified"], "2026-01-01"]
    decay = ["Decay", age, {"midpoint": "30d"}]
    rankings: dict[str, Any] = {
        "ANN": ["vector", "ANN", vector],
        "id asc": ["id", "asc"],
        "attribute desc": ["modified", "desc"],
        "two attributes": [["language", "asc"], ["line", "desc"]],
        "BM25": bm25,
        "BM25, prefix": ["text", "BM25", "word20 word12", {"last_as_prefix": True}],
        "Sum, Product": ["Sum", [bm25, ["Product", 2, other_bm25]]],
        "Max": ["Max", [bm25, other_bm25]],
        "filter as a score": ["language", "Eq", "rust"],
        "BM25 plus a filter": ["Sum", [bm25, ["language", "Eq", "rust"]]],
        "Attribute": ["Attribute", "weight"],
        "Saturate": ["Saturate", ["Attribute", "line"], {"midpoint": 100}],
        "Dist, Decay": decay,
        "BM25 plus Decay": ["Sum", [bm25, decay]],
    }
    queries = {label: {"rank_by": rank_by, "top_k": 10} for label, rank_by in rankings.items()}
    per_path = {"total": 10, "per": {"attributes": ["path"], "limit": 1}}
    computed = {"weight_score": ["Attribute", "weight"], "keyword_score": bm25}
    queries |= {
        "kNN, 1% of the rows": {
            "rank_by": ["vector", "kNN", vector],
            "filters": ["line", "Lt", 20],
            "top_k": 10,
        },
        "BM25, common token sequence": {
            "rank_by": bm25,
            "filters": ["text", "ContainsTokenSequence", "word1 word2"],
            "top_k": 10,
        },
        "BM25, top 100": {"rank_by": bm25, "top_k": 100},
        "BM25, limit.per": {"rank_by": bm25, "limit": per_path},
        "ANN, compute_attributes": queries["ANN"] | {"compute_attributes": computed},
    }
    return {label: q | {"include_attributes": ["path", "text"]} for label, q in queries.items()}


def list_queries() -> dict[str, Json]:
    count = {"aggregate_by": {"count": ["Count"]}}
    queries = {f"filter {label}": count | {"filters": f} for label, f in list_filters().items()}
    queries |= {f"rank {label}": query for label, query in list_rankings().items()}
    groupings: dict[str, Any] = {
        "8 values": ["language"],
        "path": ["path"],
        "two attributes": ["language", "line"],
        "ForEachUnique": [{"group": ["ForEachUnique", "groups"]}],
    }
    return queries | {
        "Count": count,
        "Sum": {"aggregate_by": {"sum": ["Sum", "line"]}},
        "Sum of unique values": {"aggregate_by": {"sum": ["Sum", "weight"]}},
        **{f"group_by {k}": count | {"group_by": g, "top_k": 100} for k, g in groupings.items()},
    }


class Node:
    """One connection to a node."""

    def __init__(self, url: str) -> None:
        self.connection = http.client.HTTPConnection(urlsplit(url).netloc)

    def send_request(self, method: str, path: str, body: Json | None = None) -> bytes:
        self.connection.request(method, path, json.dumps(body).encode() if body else None)
        response = self.connection.getresponse()
        content = response.read()
        if response.status >= 300:
            raise RuntimeError(f"{method} {path} returned {response.status}: {content!r}")
        return content

    def load_namespace(self, name: str, schema: Json, rows: list[Json]) -> None:
        for start in range(0, len(rows), BATCH_ROW_COUNT):
            batch = rows[start : start + BATCH_ROW_COUNT]
            body = {"upsert_rows": batch, "schema": schema, "distance_metric": "euclidean_squared"}
            self.send_request(
                "POST", f"/v2/namespaces/{name}", body | {"disable_backpressure": True}
            )

    def send_query(self, name: str, query: Json) -> Json:
        return json.loads(self.send_request("POST", f"/v2/namespaces/{name}/query", query))

    def wait_until_settled(self, name: str) -> None:
        while b"up-to-date" not in self.send_request("GET", f"/v2/namespaces/{name}/metadata"):
            time.sleep(0.5)

    def warm_cache(self, name: str) -> None:
        self.send_request("GET", f"/v1/namespaces/{name}/hint_cache_warm")
        while self.get_metric("active_prefetches") > 0:
            time.sleep(0.5)

    def get_metric(self, name: str) -> float:
        metrics = self.send_request("GET", "/metrics").decode()
        return float(re.findall(rf"(?m)^coldtier_{name} (\S+)", metrics)[0])

    def get_cpu_seconds(self) -> float:
        return self.get_metric("process_cpu_seconds_total")

    def measure_query(self, name: str, query: Json) -> float:
        """Returns the node's CPU seconds per query."""
        path = f"/v2/namespaces/{name}/query"
        self.send_request("POST", path, query)
        start_cpu_seconds, deadline = self.get_cpu_seconds(), time.time() + MEASUREMENT_SECONDS
        query_count = 0
        while query_count < 2 or time.time() < deadline:
            self.send_request("POST", path, query)
            query_count += 1
        return (self.get_cpu_seconds() - start_cpu_seconds) / query_count

    def measure_cold_query(self, name: str, query: Json) -> Json:
        """Returns the `performance` of a query after all caches were dropped."""
        self.send_request("POST", "/admin/drop-caches")
        return self.send_query(name, query)["performance"]


def measure_namespace(
    arguments: argparse.Namespace, name: str, schema: Json, rows: list[Json], queries: Json
) -> dict[str, list[str]]:
    """Returns the columns of the table. A cell has the value of each node."""
    queries = {k: query for k, query in queries.items() if re.search(arguments.match, k)}
    for node in map(Node, arguments.urls):
        if not arguments.skip_load:
            node.load_namespace(name, schema, rows)
        node.wait_until_settled(name)
        node.warm_cache(name)
    for query in queries.values():
        check_responses(rows, query, [Node(url).send_query(name, query) for url in arguments.urls])
    nodes = list(map(Node, arguments.urls))
    warm = [[1000 * node.measure_query(name, q) for node in nodes] for q in queries.values()]
    cold = [[node.measure_cold_query(name, q) for node in nodes] for q in queries.values()]
    values = {
        "CPU ms": [[f"{milliseconds:,.1f}" for milliseconds in row] for row in warm],
        "round trips": [[str(result["storage_round_trips"]) for result in row] for row in cold],
        "GETs": [[str(result["storage_requests"]) for result in row] for row in cold],
        "MB": [[f"{result['storage_bytes'] / 1e6:.1f}" for result in row] for row in cold],
        "cold ms": [[f"{result['server_total_ms']:,}" for result in row] for row in cold],
    }
    return {name: list(queries)} | {k: list(map(" → ".join, rows)) for k, rows in values.items()}


def print_table(columns: dict[str, list[str]]) -> None:
    alignments = ["---"] + ["--:"] * (len(columns) - 1)
    for row in [list(columns), alignments, *map(list, zip(*columns.values(), strict=True))]:
        print("|", " | ".join(cell.replace("|", r"\|") for cell in row), "|")
    print()


def build_argument_parser(description: str, row_counts: list[int]) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("urls", nargs="+", help="base URLs of one-node clusters without API keys")
    parser.add_argument("--rows", type=int, nargs="+", default=row_counts)
    parser.add_argument("--skip-load", action="store_true", help="reuse the namespaces")
    parser.add_argument("--match", default="", help="regular expression that selects queries")
    return parser


def main() -> None:
    arguments = build_argument_parser(__doc__, [50_000, 1_000_000]).parse_args()
    for row_count in arguments.rows:
        generator = random.Random(0)
        rows = [create_row(generator, row_id) for row_id in range(row_count)]
        name = f"bench-operators-{row_count}"
        print_table(measure_namespace(arguments, name, SCHEMA, rows, list_queries()))


if __name__ == "__main__":
    main()
