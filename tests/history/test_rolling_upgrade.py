"""Upgrades from earlier releases, on real processes.

COLDTIER_BINARY names the current executable, COLDTIER_VERSION_4_BINARY that of release 0.4.0, and COLDTIER_VERSION_3_BINARY
that of 0.3.0, which also writes format versions 1 and 2.
COLDTIER_VERSION_1_BINARY and COLDTIER_VERSION_2_BINARY may name releases 0.1.0 and 0.2.0 instead.
"""

import os
import random
import re
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

DIRECTORY = Path(__file__).parent
sys.path.append(str(DIRECTORY.parent / "faults"))
from harness import FIRST_PORT, LAST_PORT, Cluster, Server, wait_until

BINARY = os.environ.get("COLDTIER_BINARY", str(DIRECTORY / "../../target/debug/coldtier"))
# Exceeds the 6 s after which a takeover without a veto completes.
REFUSAL_SECONDS = 9
QUERY = {"rank_by": ["vector", "ANN", [1, 0]], "top_k": 10}
# Release 0.1.0 reports the existing rows as corrupt after this write, since they lack the new vector.
NEW_COLUMN_WRITE = {
    "distance_metric": "cosine_distance",
    "schema": {"embedding": {"type": "[2]f32", "ann": True}},
    "upsert_rows": [{"id": 2, "vector": [0, 1], "embedding": [0, 1]}],
}
# Twice the little-endian f32 1234.5.
VECTOR_BYTES = bytes.fromhex("00509a44") * 2


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(BINARY, tmp_path)
    try:
        cluster.start_store("instant")
        yield cluster
    finally:
        for server in reversed(cluster.servers):
            server.stop_process()


def start_earlier_nodes(cluster: Cluster, format_version: int) -> list[Server]:
    if binary := os.environ.get(f"COLDTIER_VERSION_{format_version}_BINARY"):
        return cluster.start_nodes(2, binary=binary)
    return cluster.start_nodes(2, [f"--max-format-version={format_version}"], os.environ["COLDTIER_VERSION_3_BINARY"])


def select_current_binary(node: Server) -> None:
    node.command = [BINARY, *(option for option in node.command[1:] if not option.startswith("--max-format-version"))]


def wait_for_refusal(node: Server, format_version: int) -> None:
    expected = f"the cluster writes format version {format_version}"
    assert wait_until(lambda: expected in str(node.send_request("GET", "/readyz")[1]))
    assert "upgrade every member to release 0.3.0" in str(node.send_request("GET", "/readyz")[1])


def query_ids(node: Server) -> list[int]:
    status, body = node.send_query("a", QUERY)
    assert status == 200, body
    return [row["id"] for row in body["rows"]]


def read_namespace_objects(cluster: Cluster) -> dict[str, bytes]:
    keys = re.findall("<Key>(.*?)</Key>", cluster.store.send_request("GET", "/bucket?list-type=2")[1].decode())
    return {key: cluster.store.send_request("GET", f"/bucket/{key}")[1] for key in keys if not re.match("map/|write-test", key)}


@pytest.mark.parametrize("format_version", [3, 4])
def test_rolling_upgrade_and_rollback_fail_no_request(format_version: int) -> None:
    previous = os.environ[f"COLDTIER_VERSION_{format_version}_BINARY"]
    options = [f"--ports={FIRST_PORT}-{LAST_PORT}", "--workers=4", "--hot-readers=1", "--step-seconds=1.5"]
    stages = [previous, f"{BINARY}:{format_version}", previous, BINARY]
    subprocess.run([sys.executable, DIRECTORY / "rolling_upgrade.py", *options, *stages], check=True)


@pytest.mark.parametrize("format_version", [1, 2])
def test_earlier_format_version_is_not_an_option(format_version: int) -> None:
    command = [BINARY, "serve", "--store=s3://bucket", f"--max-format-version={format_version}", "--help"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 2 and f"{format_version} is not in 3..=5" in result.stderr


@pytest.mark.parametrize("format_version", [1, 2])
def test_node_stores_nothing_until_the_earlier_cluster_has_stopped(cluster: Cluster, format_version: int) -> None:
    earlier_nodes = start_earlier_nodes(cluster, format_version)
    first_write = {"distance_metric": "cosine_distance", "upsert_rows": [{"id": 1, "vector": [1, 0]}]}
    assert earlier_nodes[0].send_write("a", first_write)[0] == 200
    objects = read_namespace_objects(cluster)

    node = cluster.start_node()
    wait_for_refusal(node, format_version)
    deadline = time.monotonic() + REFUSAL_SECONDS
    while time.monotonic() < deadline:
        assert [node.send_write(name, NEW_COLUMN_WRITE)[0] for name in "ab"] == [503, 503]
        assert node.send_request("GET", "/readyz")[0] == 503
        assert [query_ids(earlier_node) for earlier_node in earlier_nodes] == [[1], [1]]
        time.sleep(0.2)
    assert read_namespace_objects(cluster) == objects

    for earlier_node in earlier_nodes:
        earlier_node.stop_process(signal.SIGKILL)
    node.wait_until_ready()
    assert query_ids(node) == [1]
    assert node.send_write("a", NEW_COLUMN_WRITE)[0] == 200
    assert query_ids(node) == [1, 2]

    # An earlier release cannot return to the store.
    earlier_nodes[0].start_process()
    assert wait_until(lambda: earlier_nodes[0].send_request("GET", "/readyz")[0] == 503)
    assert not wait_until(lambda: earlier_nodes[0].send_request("GET", "/readyz")[0] == 200, 2)
    assert len(node.send_request("GET", "/admin/status")[1]["node"]["members"]) == 1


def test_purge_clears_the_cache_of_an_earlier_release_after_a_refused_upgrade(cluster: Cluster) -> None:
    node, other_node = start_earlier_nodes(cluster, 1)
    earlier_command = node.command
    node.stop_process(signal.SIGTERM)
    select_current_binary(node)
    node.start_process()
    wait_for_refusal(node, 1)
    node.stop_process(signal.SIGTERM)
    node.command = earlier_command
    node.start_process()
    node.wait_until_ready()
    other_node.stop_process(signal.SIGTERM)

    def find_files_with_rows() -> list[str]:
        paths = (cluster.directory / "node-0").rglob("*")
        return [path.name for path in paths if path.is_file() and VECTOR_BYTES in path.read_bytes()]

    rows = [{"id": i, "vector": [1234.5, 1234.5, *os.urandom(126)]} for i in range(3000)]
    assert node.send_write("a", {"distance_metric": "euclidean_squared", "upsert_rows": rows})[0] == 200
    node.send_request("GET", "/v1/namespaces/a/hint_cache_warm")
    assert wait_until(find_files_with_rows), "the rows did not reach the disk cache"

    node.stop_process(signal.SIGTERM)
    select_current_binary(node)
    node.start_process()
    node.wait_until_ready()
    assert node.send_request("DELETE", "/v2/namespaces/a")[0] == 200
    assert node.send_request("POST", "/v2/namespaces/a/purge")[0] == 200
    assert find_files_with_rows() == []


def create_rows(ids: range) -> list[dict[str, Any]]:
    return [
        {
            "id": i,
            "vector": random.Random(i).choices(range(-99, 100), k=32),
            "text": f"word{i % 7} word{i % 97} name{i}",
            "tags": [f"tag{i % 3}", f"tag{i % 5}"],
            "size": i / 4,
        }
        for i in ids
    ]


def read_exact_answers(node: Server, namespace: str) -> list[Any]:
    queries: list[dict[str, Any]] = [
        {"rank_by": ["id", "asc"], "filters": ["id", "Gte", first_id], "top_k": 1000, "include_attributes": True}
        for first_id in range(0, 12_000, 1000)
    ]
    for filters in (["text", "ContainsAllTokens", "word3 word11"], ["tags", "Contains", "tag4"], ["size", "Lt", 99.5]):
        queries.append({"rank_by": ["id", "desc"], "filters": filters, "top_k": 1000})
    responses = [node.send_query(namespace, query) for query in queries]
    assert all(status == 200 for status, _ in responses), responses
    return [body["rows"] for _, body in responses]


@pytest.mark.parametrize("format_version", [1, 2, 3, 4])
def test_stopped_store_of_an_earlier_release_opens_whole(cluster: Cluster, format_version: int) -> None:
    earlier_nodes = start_earlier_nodes(cluster, format_version)
    options = {"distance_metric": "euclidean_squared", "schema": {"text": {"type": "string", "full_text_search": True}}}
    writes: list[tuple[str, dict[str, Any]]] = [
        ("small", options | {"upsert_rows": create_rows(range(20))}),
        ("large", options | {"upsert_rows": create_rows(range(9000))}),
        ("branch", {"branch_from_namespace": "large"}),
        ("large", options | {"upsert_rows": create_rows(range(8000, 12_000))}),
        ("large", {"deletes": list(range(0, 12_000, 50)), "patch_rows": [{"id": 1, "size": 0.5}]}),
        ("branch", {"deletes": [3]}),
    ]
    for namespace, write in writes:
        assert earlier_nodes[0].send_write(namespace, write)[0] == 200
    expected = {namespace: read_exact_answers(earlier_nodes[1], namespace) for namespace, _ in writes[:3]}
    for earlier_node in earlier_nodes:
        earlier_node.stop_process(signal.SIGKILL)

    (node,) = cluster.start_nodes(1)
    assert [entry["id"] for entry in node.send_request("GET", "/v1/namespaces")[1]["namespaces"]] == sorted(expected)
    (row,) = create_rows(range(7, 8))
    for namespace, answers in expected.items():
        assert read_exact_answers(node, namespace) == answers
        for rank_by in (["vector", "ANN", row["vector"]], ["text", "BM25", "name7"]):
            assert node.send_query(namespace, {"rank_by": rank_by, "top_k": 1})[1]["rows"][0]["id"] == 7
        assert node.send_write(namespace, {"deletes": [7]})[1]["rows_deleted"] == 1
