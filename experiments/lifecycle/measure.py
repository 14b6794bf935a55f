"""Times a branch, a copy, a purge and a change of the embedding model through the official SDK.

Usage: measure.py NODE_URL ROW_COUNT...
"""

import base64
import statistics
import sys
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import numpy as np
from turbopuffer import Turbopuffer

DIMENSION_COUNT = 768
BATCH_SIZE = 1000
COLUMN: Any = {"type": f"[{DIMENSION_COUNT}]f16", "ann": {"distance_metric": "cosine_distance"}}


def generate_rows(column: str, row_count: int, start: int) -> list[Any]:
    """Returns a batch of vectors that lie near a subspace of 32 dimensions."""
    ids = range(start, min(start + BATCH_SIZE, row_count))
    basis = np.random.default_rng(len(column)).normal(size=(32, DIMENSION_COUNT))
    generator = np.random.default_rng(start)
    vectors = generator.normal(generator.normal(size=(len(ids), 32)) @ basis).astype("<f4")
    return [{"id": i, column: base64.b64encode(vectors[i - start]).decode()} for i in ids]


def report_times(label: str, *operations: Callable[[], object]) -> None:
    times = []
    for operation in operations:
        start = time.monotonic()
        operation()
        times.append(1000 * (time.monotonic() - start))
    print(
        f"  {label}: median {statistics.median(times):.0f} ms, max {max(times):.0f} ms", flush=True
    )


def measure_namespace(client: Turbopuffer, row_count: int) -> None:
    name = str(uuid.uuid4())
    source = client.namespace(name)

    def write_column(field: str, column: str) -> None:
        def write_batch(start: int) -> None:
            body: Any = {field: generate_rows(column, row_count, start)}
            source.write(schema={column: COLUMN}, **body)

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(write_batch, range(0, row_count, BATCH_SIZE)))

    def wait_until_settled() -> None:
        while source.metadata().index.status != "up-to-date":
            time.sleep(0.1)

    print(f"{row_count} rows")
    report_times("load", partial(write_column, "upsert_rows", "vector"))
    wait_until_settled()
    branches = [client.namespace(f"{name}-branch-{index}") for index in range(20)]
    report_times("branch", *(partial(b.branch_from, source_namespace=name) for b in branches))
    copies = [client.namespace(f"{name}-copy-{index}") for index in range(3)]
    report_times("copy", *(partial(copy.copy_from, source_namespace=name) for copy in copies))
    report_times("delete", *(clone.delete_all for clone in branches + copies))

    source.write(deletes=[0])
    report_times("purge", lambda: client.post(f"/v2/namespaces/{name}/purge", cast_to=object))

    report_times("patch a new column", partial(write_column, "patch_rows", "embedding"))
    drop: Any = {"vector": {"drop": True}}
    report_times("drop the old column", partial(source.update_schema, schema=drop))
    report_times("settle", wait_until_settled)
    print(f"  recall of the new column: {source.recall(num=20, top_k=10).avg_recall:.3f}")
    source.delete_all()


if __name__ == "__main__":
    for argument in sys.argv[2:]:
        measure_namespace(
            Turbopuffer(base_url=sys.argv[1], api_key="local", timeout=900), int(argument)
        )
