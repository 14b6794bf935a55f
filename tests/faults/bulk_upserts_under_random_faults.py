"""Promise: concurrent bulk upserts are atomic, durable and ordered by `snapshot_version`, also if other nodes build them.

Trigger: nodes are killed, paused and deployed, and the store fails requests, while five clients overwrite their own rows
and shared ones with bodies of 5 MB. Some bodies have an invalid last row, and some add an attribute.
Control: no faults. It takes two minutes, so CI does not run it.
"""

import itertools
import random
import re
import signal
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

from harness import Cluster, run_check

WRITER_COUNT, ROW_COUNT, PADDING_BYTES, DURATION_SECONDS = 5, 300, 8400, 90
SHARED_GROUP = WRITER_COUNT
AGGREGATES = {"count": ["Count"], "low": ["Min", "stamp"], "high": ["Max", "stamp"]}


class Write(NamedTuple):
    group: int
    stamp: int
    version: int
    acknowledged_at: float


def build_body(group: int, stamp: int) -> dict[str, Any]:
    groups = [group] * ROW_COUNT + [SHARED_GROUP] * ROW_COUNT
    columns: dict[str, Any] = {"id": [value * ROW_COUNT + index % ROW_COUNT for index, value in enumerate(groups)]}
    columns |= {
        "group": groups,
        "stamp": [stamp] * len(groups),
        "padding": [f"{stamp:7}" * (PADDING_BYTES // 7)] * len(groups),
    }
    return {"upsert_columns": columns | ({f"added{stamp}": groups} if stamp % 13 == 0 else {})}


def inject_fault(cluster: Cluster, generator: random.Random) -> None:
    node, name = generator.choice(cluster.nodes), generator.choice(["kill", "deploy", "pause", "store"])
    if name == "store":
        kinds = [{"type": "drop_response"}, {"type": "error", "status": 500}, {"type": "late_write", "delay_ms": 3000}]
        cluster.set_faults([{"kind": kind, "probability": 0.08} for kind in kinds])
    elif name == "pause":
        node.process.send_signal(signal.SIGSTOP)
    else:
        node.stop_process(signal.SIGKILL if name == "kill" else signal.SIGTERM)
        node.start_process()
    time.sleep(generator.uniform(0.5, 6))
    node.process.send_signal(signal.SIGCONT)
    cluster.set_faults([])
    node.wait_until_ready()


def find_violation(writes: list[Write], sent_at: float, response: dict[str, Any]) -> str | None:
    version, groups = response["snapshot_version"], {group["group"]: group for group in response["aggregation_groups"]}
    if missed := [write for write in writes if write.acknowledged_at < sent_at and write.version > version]:
        return f"version {version} lacks {missed[0]}"
    for group in range(WRITER_COUNT + 1):
        applied = [write for write in writes if write.version <= version and group in (write.group, SHARED_GROUP)]
        last_version = max((write.version for write in applied), default=None)
        stamps = [write.stamp for write in applied if write.version == last_version]
        expected: list[Any] = [{"group": group, "count": ROW_COUNT, "low": stamp, "high": stamp} for stamp in stamps]
        if groups.get(group) not in (expected or [None]):
            return f"version {version} has {groups.get(group)}, expected one of {expected}"
    return None


def check_bulk_upserts(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    nodes, stamps, stop_event = cluster.start_nodes(4), itertools.count(1), threading.Event()
    schema = {"id": "uint", "group": "int", "stamp": "int", "padding": {"type": "string", "filterable": False}}
    assert nodes[0].send_write("bulk", {"create_namespace": True, "schema": schema})[0] == 200
    writes: list[Write] = []
    reads: list[tuple[float, Any]] = []
    statuses: Counter[int] = Counter()
    violations: list[str | None] = []

    def run_writer(group: int) -> None:
        while not stop_event.is_set():
            body, deadline = build_body(group, stamp := next(stamps)), time.monotonic() + 120
            if is_invalid := stamp % 11 == 0:
                body["upsert_columns"]["stamp"][-1] = "text"
            status = 0
            while status in (0, 429, 503):
                assert time.monotonic() < deadline, f"the write of stamp {stamp} still gets status {status}"
                status, response = random.choice(nodes).send_write("bulk", body, headers={"Idempotency-Key": str(stamp)})
                statuses[status] += 1
                time.sleep(0.2 * (status != 200))
            if status != (400 if is_invalid else 200) or response.get("rows_affected", 2 * ROW_COUNT) != 2 * ROW_COUNT:
                violations.append(f"the write of stamp {stamp} got {status} {response}")
            elif not is_invalid:
                writes.append(Write(group, stamp, response["snapshot_version"], time.monotonic()))

    def record_read() -> bool:
        sent_at, query = time.monotonic(), {"aggregate_by": AGGREGATES, "group_by": ["group"], "top_k": 10}
        status, response = random.choice(nodes).send_query("bulk", query, timeout=8)
        if status == 200:
            reads.append((sent_at, response))
        elif status not in (0, 429, 503):
            violations.append(f"a query got {status} {response}")
        return status == 200

    def run_reader() -> None:
        while not stop_event.wait(0.05):
            record_read()

    generator, fault_count, deadline = random.Random(), 0, time.monotonic() + DURATION_SECONDS
    with ThreadPoolExecutor(WRITER_COUNT + 1) as executor:
        clients = [executor.submit(run_reader), *(executor.submit(run_writer, group) for group in range(WRITER_COUNT))]
        try:
            while not stop_event.wait(3) and time.monotonic() < deadline:
                if not is_control:
                    inject_fault(cluster, generator)
                    fault_count += 1
        finally:
            stop_event.set()
    for client in clients:
        client.result()
    for node in nodes:
        print(
            *re.findall(r"(?m)^coldtier_remote_upserts.*", node.send_request("GET", "/metrics")[1].decode()), file=sys.stderr
        )
        node.send_request("POST", "/admin/drop-caches")
    assert record_read()
    print(
        f"{len(writes)} writes, {len(reads)} queries, {fault_count} faults; attempts by status: {dict(statuses)}",
        file=sys.stderr,
    )
    return next(filter(None, [*violations, *(find_violation(writes, *read) for read in reads)]), None)


run_check(check_bulk_upserts)
