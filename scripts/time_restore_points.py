#!/usr/bin/env python3
"""Measures the cost of restore points, and times restores through the CLI and the Python SDK.

`cost` sends 24 rounds of saves, one round for each restore point, to a cluster with
--restore-point-interval=3s, and prints the PUTs and the stored bytes. `time` deletes an existing
namespace, or 200,000 of its rows, and restores it with empty caches.
"""

import argparse
import base64
import itertools
import re
import subprocess
import time
from pathlib import Path
from typing import Any, cast
from urllib.request import urlopen

import numpy as np
from turbopuffer import Turbopuffer

ROUND_COUNT, ROUND_SECONDS, SAVES_PER_ROUND, ROWS_PER_FILE = 24, 3.1, 20, 10


def create_rows(ids: range, generator: np.random.Generator) -> list[Any]:
    vectors = generator.standard_normal((len(ids), 768), dtype=np.float32)
    return [
        {"id": row_id, "vector": base64.b64encode(vector.tobytes()).decode()}
        | {"path": f"file-{row_id // ROWS_PER_FILE}", "text": generator.bytes(300).hex()}
        for row_id, vector in zip(ids, vectors, strict=True)
    ]


def count_puts(url: str) -> float:
    with urlopen(f"{url}/metrics") as response:
        text = response.read().decode()
    samples = re.findall(r'^coldtier_storage_requests_total\{.*"put".*\} (\S+)', text, re.MULTILINE)
    return sum(map(float, samples))


def measure_cost(args: argparse.Namespace, client: Turbopuffer) -> None:
    namespace, generator = client.namespace(args.namespace), np.random.default_rng(0)
    for first_id in range(0, args.rows, 2000):
        rows = create_rows(range(first_id, min(first_id + 2000, args.rows)), generator)
        namespace.write(upsert_rows=rows, distance_metric="cosine_distance")
    time.sleep(10)
    initial_put_count = count_puts(args.url)
    for _ in range(ROUND_COUNT):
        ends_at = time.monotonic() + ROUND_SECONDS
        for _ in range(SAVES_PER_ROUND):
            file = int(generator.zipf(1.3)) % (args.rows // ROWS_PER_FILE)
            rows = create_rows(range(file * ROWS_PER_FILE, (file + 1) * ROWS_PER_FILE), generator)
            namespace.write(delete_by_filter=("path", "Eq", f"file-{file}"), upsert_rows=rows)
        time.sleep(max(0, ends_at - time.monotonic()))
    put_count = count_puts(args.url) - initial_put_count
    time.sleep(15)
    path = f"namespaces/{args.namespace}"
    points = cast(Any, client.get(f"/v2/{path}/restore_points", cast_to=object))
    head = cast(Any, client.get(f"/admin/{path}/inspect", cast_to=object))
    with urlopen(f"{args.store_url}/coldtier?list-type=2") as response:
        entries = re.findall(r"<Key>(.*?)</Key>.*?<Size>(\d+)", response.read().decode(), re.DOTALL)
    stored_bytes = sum(int(size) for key, size in entries if f"/{args.namespace}/" in key)
    print(
        f"{args.rows} rows, {len(points['restore_points'])} restore points:",
        f"{put_count / ROUND_COUNT / SAVES_PER_ROUND:.3f} PUTs a save,",
        f"{stored_bytes / 1e6:.1f} MB stored, {head['live_bytes'] / 1e6:.1f} MB live",
    )


def time_restores(args: argparse.Namespace, client: Turbopuffer) -> None:
    path = f"/v2/namespaces/{args.namespace}"
    for is_deleted, method in itertools.product([True, False], ["CLI", "Python"] * 3):
        if is_deleted:
            response = client.delete(path, cast_to=object)
        else:
            response = client.post(
                path, body={"delete_by_filter": ["id", "Lt", 200_000]}, cast_to=object
            )
        version = cast(Any, response)["snapshot_version"] - 1
        client.post("/admin/drop-caches", cast_to=object)
        started_at = time.monotonic()
        if method == "CLI":
            options = [f"--as-of={version}", f"--url={args.url}"]
            subprocess.run([args.binary, "restore", args.namespace, *options], check=True)
        else:
            client.post(f"{path}/restore", body={"as_of": version}, cast_to=object)
        state = "deleted" if is_deleted else "live"
        print(f"{method}, {state}: {time.monotonic() - started_at:.3f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phase", choices=["cost", "time"])
    parser.add_argument("namespace")
    parser.add_argument("--url", default="http://127.0.0.1:8080", help="of a one-node cluster")
    parser.add_argument("--store-url", help="of its simulated store")
    parser.add_argument("--rows", type=int, default=2000)
    parser.add_argument("--binary", type=Path, default="target/release/coldtier")
    args = parser.parse_args()
    with Turbopuffer(base_url=args.url, api_key="local") as client:
        (measure_cost if args.phase == "cost" else time_restores)(args, client)


if __name__ == "__main__":
    main()
