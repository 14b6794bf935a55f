"""Promise: resident memory stays within --memory-cache-size plus 512 MiB.

Each option selects one trigger, and the control scales it down or leaves out its fault.
"""

import base64
import json
import random
import resource
import socket
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from harness import Cluster, Server, run_check, wait_until
from memory_guard import MemoryGuard
from storage_faults import COUNT_QUERY, DiskFaults, build_full_text_index, build_upsert, count_segments

CACHE_MIB = 64 if sys.argv[2] in ("--small-cache", "--connections", "--short-uploads") else 256
CONNECTION_COUNT = 12_000


def start_node(cluster: Cluster, environment: dict[str, str] | None = None) -> Server:
    node = cluster.start_node([f"--memory-cache-size={CACHE_MIB}MiB"], environment=environment)
    node.wait_until_ready()
    return node


def write_large_body(cluster: Cluster, is_control: bool, has_condition: bool = False) -> None:
    write = build_upsert(0, 1000 if is_control else 12_500, payload_length=20_000)
    # The index of the values takes twice as much again in a build in memory.
    write["schema"]["payload"]["filterable"] = not has_condition
    if has_condition:
        write["upsert_condition"] = ["id", "Gte", 0]
    assert start_node(cluster).send_write("a", write, timeout=120)[0] == 200


def write_small_values(cluster: Cluster, is_control: bool) -> None:
    rows = [{"id": index, "tags": ["a" * 8] * 1000} for index in range(100 if is_control else 7500)]
    assert start_node(cluster).send_write("a", {"upsert_rows": rows}, timeout=120)[0] == 200


def write_short_elements(cluster: Cluster, is_control: bool) -> str | None:
    vector = b",".join([b"1"] * 4096)
    rows = b",".join(b'{"id":%d,"vector":[%b]}' % (index, vector) for index in range(100 if is_control else 32_000))
    write = b'{"distance_metric":"cosine_distance","upsert_rows":[%b]}' % rows
    status, body = start_node(cluster).send_write("a", write, timeout=120)
    if status == 503 and "before its deadline" in body["error"]:
        return "a valid write on an idle node missed its deadline"
    assert status == 200, (status, body)
    return None


def write_during_schema_change(cluster: Cluster, is_control: bool) -> None:
    node, write = start_node(cluster), build_upsert(0, 12_500, payload_length=20_000)
    write["schema"]["payload"]["filterable"] = True
    assert node.send_write("a", {"upsert_rows": [{"id": 0}]})[0] == 200
    with ThreadPoolExecutor() as pool:
        response, index = pool.submit(node.send_write, "a", write, timeout=120), 0
        while not (is_control or response.done()):
            node.send_write("a", {"schema": {f"attribute{index}": "int"}})
            index += 1
            time.sleep(0.1)
    assert response.result()[0] == 200


def write_many_rows(cluster: Cluster, is_control: bool) -> None:
    columns = {"id": list(range(1000 if is_control else 8_000_000))}
    assert start_node(cluster).send_write("a", {"upsert_columns": columns}, timeout=120)[0] == 200


def write_long_ids(cluster: Cluster, is_control: bool, prefix: bytes = b"") -> None:
    generator = random.Random(0)
    ids = prefix + b",".join(b'"%036x"' % generator.getrandbits(144) for _ in range(1000 if is_control else 6_500_000))
    # A debug build may miss the deadline, but only after the peak.
    assert start_node(cluster).send_write("a", b'{"upsert_columns":{"id":[%b]}}' % ids, timeout=120)[0] in (200, 503)


def patch_short_elements(cluster: Cluster, is_control: bool) -> None:
    node, vector = start_node(cluster), b",".join([b"1"] * 4096)
    write = {"distance_metric": "cosine_distance", "upsert_rows": [{"id": 0, "vector": [1] * 4096}]}
    assert node.send_write("a", write)[0] == 200
    rows = b",".join(b'{"id":%d,"vector":[%b]}' % (index, vector) for index in range(100 if is_control else 32_000))
    # A debug build may miss the deadline, but only after the peak.
    assert node.send_write("a", b'{"patch_rows":[%b]}' % rows, timeout=120)[0] in (200, 503)


def count_rows(node: Server, namespace: str = "a", filters: list[Any] | None = None) -> int:
    status, body = node.send_query(namespace, COUNT_QUERY | {"filters": filters}, timeout=60)
    assert status == 200, (status, body)
    return int(*body["aggregations"].values())


def change_many_rows(cluster: Cluster, is_control: bool, is_patch: bool) -> None:
    node, row_count = start_node(cluster), 1000 if is_control else 3_000_000 if is_patch else 6_000_000
    ids = list(range(row_count))
    for start in range(0, row_count, 750_000):
        assert node.send_write("a", {"upsert_columns": {"id": ids[start : start + 750_000]}}, timeout=120)[0] == 200
    write = {"patch_columns": {"id": ids[1:], "tag": [1] * (row_count - 1)}} if is_patch else {"deletes": ids[1:]}
    status, body = node.send_write("a", write, timeout=120)
    assert (status, body.get("rows_affected")) == (200, row_count - 1), (status, body)
    assert count_rows(node, filters=["tag", "Eq", None] if is_patch else None) == 1


def write_many_rows_concurrently(cluster: Cluster, is_control: bool) -> None:
    node, row_count = start_node(cluster), 1000 if is_control else 50_000
    columns = {"id": list(range(row_count))} | {name: [1] * row_count for name in "abcdefghijklmnop"}
    body = json.dumps({"upsert_columns": columns}, separators=(",", ":")).encode()
    with ThreadPoolExecutor(20) as pool:
        statuses = list(pool.map(lambda index: node.send_write(f"a{index}", body, timeout=120)[0], range(20)))
    assert 200 in statuses and set(statuses) <= {200, 429}, statuses


def write_without_scratch_disk(cluster: Cluster, is_control: bool) -> None:
    disk, write = DiskFaults(cluster.directory), build_upsert(0, 12_500, payload_length=20_000)
    write["schema"]["payload"]["filterable"] = True
    node = start_node(cluster, disk.environment)
    if not is_control:
        disk.set_fault(disk.FULL, "coldtier-scratch")
    assert node.send_write("a", write, timeout=120)[0] == 200
    assert count_rows(node) == 12_500
    # The merges of its segments follow.
    time.sleep(12)


def patch_long_arrays(cluster: Cluster, is_control: bool) -> None:
    node = start_node(cluster)
    assert node.send_write("a", {"upsert_rows": [{"id": 1}]})[0] == 200
    for name in "abcdef":
        patch = {"id": 1, name: [True] * (1000 if is_control else 4_000_000)}
        schema = {name: {"type": "[]bool", "filterable": False}}
        assert node.send_write("a", {"patch_rows": [patch], "schema": schema})[0] == 200


def write_distinct_tokens(cluster: Cluster, is_control: bool) -> None:
    generator, values = random.Random(0), {}
    for name in "abcdefgh":
        letters = base64.b32encode(generator.randbytes(4200 if is_control else 4_200_000)).decode()
        values[name] = " ".join(letters[offset : offset + 6] for offset in range(0, len(letters), 6))
    schema = {name: {"type": "string", "full_text_search": True} for name in values}
    write = {"upsert_rows": [{"id": 1, **values}], "schema": schema}
    assert start_node(cluster).send_write("a", write, timeout=120)[0] == 200


def open_connections(cluster: Cluster, is_control: bool, chunk_bytes_max: int | None = None) -> None:
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    node, connections = start_node(cluster), []
    chunk = json.dumps(build_upsert(0, 100)).encode()[:chunk_bytes_max]
    headers = b"POST /v2/namespaces/a HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked\r\n\r\n"
    for _ in range(100 if is_control else CONNECTION_COUNT):
        connections.append(socket.create_connection(("127.0.0.1", node.port), timeout=30))
        connections[-1].sendall(headers + b"%x\r\n%s\r\n" % (len(chunk), chunk))
    time.sleep(3)


def rebuild_without_scratch_disk(cluster: Cluster, is_control: bool) -> None:
    disk = DiskFaults(cluster.directory)
    node = start_node(cluster, disk.environment)
    for first_id in range(0, 24_000, 2000):
        write = build_upsert(first_id, 2000, payload_length=20_000)
        for row in write["upsert_rows"]:
            row["title"] = "word"
        assert node.send_write("a", write)[0] == 200
    assert wait_until(lambda: count_segments(node, "a") == 1, 90)
    if not is_control:
        disk.set_fault(disk.FULL, "coldtier-scratch")
    assert build_full_text_index(node, "a", 60)[0] == 200


def load_namespaces(cluster: Cluster, is_control: bool) -> None:
    node, names = start_node(cluster), [f"a{index}" for index in range(1 if is_control else 24)]
    write = build_upsert(0, 2000, payload_length=20_000)
    for name in names:
        assert node.send_write(name, write)[0] == 200
    node.stop_process()
    node = start_node(cluster)

    def load_namespace(name: str) -> None:
        for _ in range(20):
            node.send_query(name, COUNT_QUERY)
            node.send_request("GET", f"/v1/namespaces/{name}/hint_cache_warm")
            time.sleep(0.5)

    with ThreadPoolExecutor(len(names)) as pool:
        list(pool.map(load_namespace, names))


TRIGGERS: dict[str, Callable[[Cluster, bool], str | None]] = {
    "--large-body": write_large_body,
    "--small-values": write_small_values,
    "--connections": open_connections,
    "--conditional-body": partial(write_large_body, has_condition=True),
    "--short-elements": write_short_elements,
    "--schema-change": write_during_schema_change,
    "--many-rows": write_many_rows,
    "--long-ids": write_long_ids,
    "--lone-surrogate": partial(write_long_ids, prefix=b'"\\ud800",'),
    "--vector-patches": patch_short_elements,
    "--many-deletes": partial(change_many_rows, is_patch=False),
    "--many-patches": partial(change_many_rows, is_patch=True),
    "--concurrent-rows": write_many_rows_concurrently,
    "--body-without-scratch-disk": write_without_scratch_disk,
    "--long-arrays": patch_long_arrays,
    "--distinct-tokens": write_distinct_tokens,
    "--short-uploads": partial(open_connections, chunk_bytes_max=16_000),
    "--failed-scratch-disk": rebuild_without_scratch_disk,
    "--small-cache": load_namespaces,
}


def check_memory_bound(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("brief" if "--small-cache" in sys.argv else "instant")
    guard, bound_mib = MemoryGuard(cluster), CACHE_MIB + 512
    violation = TRIGGERS[sys.argv[2]](cluster, is_control)
    summary = f"peak resident memory is {guard.peak_mib} MiB, expected at most {bound_mib} MiB"
    print(summary, file=sys.stderr)
    # Only its deadline is a known issue, so the expected failure must not excuse its memory.
    assert sys.argv[2] != "--short-elements" or guard.peak_mib <= bound_mib, summary
    return summary if guard.peak_mib > bound_mib else violation


run_check(check_memory_bound)
