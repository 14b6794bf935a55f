"""Concurrent upserts of 0.7 MB each take the owner of a large namespace far beyond the memory bound.

A write looks up its ids in all segments at once. Each segment's lookup makes its own copy of the encoded ids, and holds
it while it waits for the id index, so the memory is the product of writes, ids and segments. No budget counts it. The
caches are empty, as after a failover. The control sends the same writes to a namespace with one full segment instead of
16.
"""

import json
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Server, run_check, wait_until
from memory_guard import PROMISED_MIB, MemoryGuard

SEGMENT_COUNT = 16
SEGMENT_ROW_COUNT = 760_000
WRITE_COUNT = 24
WRITE_ROW_COUNT = 60_000


def write_until_accepted(node: Server, body: object) -> None:
    assert wait_until(lambda: node.send_write("events", body)[0] == 200, 60), "an upsert failed for 60 s"


def load_rows(node: Server, segment_count: int) -> None:
    for segment_index in range(segment_count):
        ids = list(range(segment_index * SEGMENT_ROW_COUNT, (segment_index + 1) * SEGMENT_ROW_COUNT))
        body = {"upsert_columns": {"id": ids, "state": [0] * len(ids)}}
        write_until_accepted(node, body)


def create_bodies() -> list[bytes]:
    ids = random.Random(1).sample(range(SEGMENT_COUNT * SEGMENT_ROW_COUNT), WRITE_COUNT * WRITE_ROW_COUNT)
    columns = [{"id": ids[index::WRITE_COUNT], "state": [1] * WRITE_ROW_COUNT} for index in range(WRITE_COUNT)]
    return [json.dumps({"upsert_columns": column}).encode() for column in columns]


def check_memory(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    node = cluster.start_nodes(1)[0]
    guard = MemoryGuard(cluster)
    load_rows(node, 1 if is_control else SEGMENT_COUNT)
    bodies = create_bodies()
    assert node.send_request("POST", "/admin/drop-caches")[0] in (200, 204)
    assert node.send_write("events", {"deletes": [0]})[0] == 200
    guard.reset_peak()
    with ThreadPoolExecutor(WRITE_COUNT) as executor:
        statuses = Counter(executor.map(lambda body: node.send_write("events", body)[0], bodies))
    print(f"statuses: {dict(statuses)}; {guard.describe_peak()}")
    if guard.peak_mib > PROMISED_MIB:
        return f"{WRITE_COUNT} upserts of {len(bodies[0])} bytes: {guard.describe_peak()}"
    assert statuses[200] > 0, statuses
    return None


if __name__ == "__main__":
    run_check(check_memory)
