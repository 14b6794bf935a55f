#!/usr/bin/env python3
"""Times branches, copies, widening, a change of the embedding model and erasure through the SDK.

It loads the first rows of a corpus into new namespaces of a running cluster, checks the result of
each operation, and prints the seconds of each repetition.
"""

import argparse
import json
import time
import uuid
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import islice
from pathlib import Path
from typing import Any

import numpy as np
from turbopuffer import Turbopuffer

BATCH_ROW_COUNT = 5000
seconds_by_operation: dict[str, list[float]] = defaultdict(list)


@contextmanager
def measure_time(operation: str) -> Iterator[None]:
    start = time.perf_counter()
    yield
    seconds_by_operation[operation].append(round(time.perf_counter() - start, 3))


def wait_until_settled(namespace: Any) -> None:
    while namespace.metadata().index.status != "up-to-date":
        time.sleep(0.2)


def count_rows(namespace: Any, *conditions: Any) -> int:
    response = namespace.query(aggregate_by={"count": ("Count",)}, filters=("And", conditions))
    return int(response.aggregations["count"])


def write_vectors(namespace: Any, field: str, rows: list[Any], column: str, vectors: Any) -> None:
    schema = {column: {"type": f"[{vectors.shape[1]}]f16", "ann": True}}
    schema["text"] = {"type": "string", "full_text_search": {"tokenizer": "code"}}
    for start in range(0, len(rows), BATCH_ROW_COUNT):
        batch = rows[start : start + BATCH_ROW_COUNT]
        batch = [row | {column: vectors[row["id"]].tolist()} for row in batch]
        namespace.write(**{field: batch}, schema=schema, distance_metric="cosine_distance")


def time_operations(client: Any, rows: list[Any], vectors: Any) -> None:
    source, branch, copy = (client.namespace(f"lifecycle-{uuid.uuid4()}") for _ in range(3))
    write_vectors(source, "upsert_rows", rows, "vector", vectors)
    wait_until_settled(source)
    with measure_time("branch"):
        branch.branch_from(source_namespace=source.id)
    with measure_time("copy"):
        copy.copy_from(source_namespace=source.id)

    with measure_time("write that widens an integer"):
        copy.write(patch_rows=[{"id": 0, "start_line": 0.5}])
    assert count_rows(copy, ("start_line", "Gt", 0.75)) == len(rows) - 1
    wait_until_settled(copy)
    copy.write(deletes=[1])
    with measure_time("purge of a row"):
        client.post(f"/v2/namespaces/{copy.id}/purge", cast_to=object)
    copy.delete_all()
    with measure_time("purge of a namespace"):
        client.post(f"/v2/namespaces/{copy.id}/purge", cast_to=object)

    source.delete_all()
    with measure_time("new vector column"):
        write_vectors(branch, "patch_rows", [{"id": row["id"]} for row in rows], "new", -vectors)
        branch.update_schema(schema={"vector": {"drop": True}})
    [nearest] = branch.query(rank_by=("new", "ANN", (-vectors[7]).tolist()), top_k=1).rows
    assert nearest["$dist"] < 1e-3
    assert count_rows(branch) == len(rows)
    branch.delete_all()
    for namespace in (branch, source):
        outcome = client.post(f"/v2/namespaces/{namespace.id}/purge", cast_to=object)
        assert outcome["retained_object_count"] == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", required=True, help="URL of a node")
    parser.add_argument("--corpus", type=Path, required=True, help="has chunks.jsonl, vectors.npy")
    parser.add_argument("--rows", type=int, default=50_000)
    parser.add_argument("--repetitions", type=int, default=3)
    arguments = parser.parse_args()
    with (arguments.corpus / "chunks.jsonl").open() as lines:
        chunks = map(json.loads, islice(lines, arguments.rows))
        rows = [chunk | {"id": index} for index, chunk in enumerate(chunks)]
    vectors = np.load(arguments.corpus / "vectors.npy")[: len(rows)]
    client = Turbopuffer(base_url=arguments.url, api_key="local", timeout=600)
    for _ in range(arguments.repetitions):
        time_operations(client, rows, vectors)
    for operation, seconds in seconds_by_operation.items():
        print(f"{len(rows)} rows, {operation}: {seconds} s")


if __name__ == "__main__":
    main()
