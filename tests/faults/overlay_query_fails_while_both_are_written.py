#!/usr/bin/env python3
"""An overlay query must be answered while one client writes to the base and one to the overlay, of 9,000 paths.

In the control, the second client writes a third namespace instead of the base.
Options: --profile=NAME (instant), --clients=COUNT (1), --seconds=DURATION (10).
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_check
from setup_steps import retry_step

BASE_PATH_COUNT, OVERLAY_PATH_COUNT, ROWS_PER_PATH = 20_000, 9000, 3
QUERY = {"rank_by": ["id", "asc"], "top_k": 10, "overlay": {"namespace": "over", "shadow_by": "path"}}


def get_option(name: str, default: str) -> str:
    return next((argument.split("=")[1] for argument in sys.argv if argument.startswith(f"--{name}=")), default)


def create_row(row_id: int, path_index: int, revision: int = 0) -> dict[str, int | str]:
    path = f"src/module_{path_index % 97}/directory_{path_index % 13}/file_{path_index}.py"
    return {"id": row_id, "path": path, "revision": revision}


def check_overlay_availability(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store(get_option("profile", "instant"))
    nodes = cluster.start_nodes(3)
    time.sleep(3)

    def upsert_rows(namespace: str, rows: list[dict[str, int | str]]) -> None:
        status, body = nodes[0].send_write(namespace, {"upsert_rows": rows})
        assert status == 200, (status, body)

    for namespace in ("base", "other"):
        retry_step(upsert_rows, namespace, [create_row(index, index) for index in range(BASE_PATH_COUNT)])
    retry_step(
        upsert_rows,
        "over",
        [create_row(index, index // ROWS_PER_PATH) for index in range(OVERLAY_PATH_COUNT * ROWS_PER_PATH)],
    )
    deadline = time.monotonic() + float(get_option("seconds", "10"))

    def write_until_deadline(namespace: str) -> None:
        revision = 0
        while time.monotonic() < deadline:
            revision += 1
            upsert_rows(namespace, [create_row(0, 0, revision)])

    def query_until_deadline() -> list[tuple[float, str | None]]:
        results: list[tuple[float, str | None]] = []
        while (start_time := time.monotonic()) < deadline:
            status, body = nodes[len(results) % len(nodes)].send_query("base", QUERY)
            results.append((time.monotonic() - start_time, None if status == 200 else f"{status} {body}"))
        return results

    with ThreadPoolExecutor(128) as pool:
        writers = [pool.submit(write_until_deadline, name) for name in ("over", "other" if is_control else "base")]
        readers = [pool.submit(query_until_deadline) for _ in range(int(get_option("clients", "1")))]
        results = [result for reader in readers for result in reader.result()]
        for writer in writers:
            writer.result()
    latencies, errors = sorted(latency for latency, _ in results), [error for _, error in results if error]
    median, p99 = (1000 * latencies[int(quantile * (len(latencies) - 1))] for quantile in (0.5, 0.99))
    print(f"{len(results)} queries, {len(errors)} failed, median {median:.0f} ms, p99 {p99:.0f} ms")
    return f"{len(errors)} of {len(results)} queries failed: {errors[0]}" if errors else None


run_check(check_overlay_availability)
