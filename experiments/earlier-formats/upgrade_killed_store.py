"""Kills three nodes of an earlier release on two buckets, and checks the upgrade of the store.

Usage: COLDTIER_OLD_BINARY=... upgrade_killed_store.py BINARY. It also kills one new node.
"""

import os
import re
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "tests/faults"))
from harness import Cluster, run_check  # noqa: E402

STORES = ["--store=s3://first", "--store=s3://second"]
QUERY = {"rank_by": ["id", "asc"], "top_k": 1000, "include_attributes": ["text"]}
FIELDS = ["unchecked_slot_count", "outdated_namespace_count", "outdated_bytes"]


def check_upgrade(cluster: Cluster, _: bool) -> str | None:
    cluster.start_store("instant")
    nodes = cluster.start_nodes(3, STORES, os.environ["COLDTIER_OLD_BINARY"])
    expected = {}
    for index in range(20):
        rows = [{"id": i, "text": os.urandom(1500).hex()} for i in range(500)]
        schema = {"text": {"type": "string", "filterable": False}}
        assert nodes[0].send_write(f"s{index}", {"upsert_rows": rows, "schema": schema})[0] == 200
        assert nodes[1].send_write(f"b{index}", {"branch_from_namespace": f"s{index}"})[0] == 200
        expected |= {f"s{index}": rows, f"b{index}": rows}
    for node in nodes:
        node.stop_process()
    started_at = time.monotonic()
    for node in nodes:
        node.command = [cluster.binary, *node.command[1:], "--sweep-interval=60s"]
        node.start_process()
    for node in nodes:
        node.wait_until_ready()
    print(f"ready after {time.monotonic() - started_at:.1f} s")
    for step in range(120):
        if step == 3:
            nodes[2].stop_process()
            nodes[2].start_process()
            nodes[2].wait_until_ready()
        listed = nodes[0].send_request("GET", "/v1/namespaces")[1]["namespaces"]
        if {entry["id"] for entry in listed} != set(expected):
            return f"the listing is {listed}"
        statuses = [node.send_request("GET", "/admin/status")[1]["engine"] for node in nodes]
        progress = [sum(status[field] for status in statuses) for field in FIELDS]
        if step % 5 == 0 or not any(progress):
            print(f"{time.monotonic() - started_at:.1f} s: {progress}")
        if not any(progress):
            break
        time.sleep(1)
    else:
        return "the upgrade has not ended"
    for name, rows in expected.items():
        segments = nodes[0].send_request("GET", f"/admin/namespaces/{name}/inspect")[1]["segments"]
        if {segment["format_version"] for segment in segments} != {3}:
            return f"{name} has the segments {segments}"
        if nodes[1].send_query(name, QUERY)[1]["rows"] != rows:
            return f"{name} has other rows"
    # The replaced markers are deleted a minute later.
    time.sleep(62)
    listings = [
        cluster.store.send_request("GET", f"/{b}?list-type=2&prefix=x")[1]
        for b in ("first", "second")
    ]
    sizes = re.findall(rb"<Size>(\d+)</Size>", b"".join(listings))
    return None if sizes == [b"1"] * len(expected) else f"the markers have the sizes {sizes}"


run_check(check_upgrade)
