#!/usr/bin/env python3
"""An Idempotency-Key ends after 10 minutes, also on an idle namespace, and no sooner under a wrong clock.

A client derives its key from the content: commit A, commit B, commit A again. The first two writes run with the wall clocks
of the node and the store one day behind, so their receipts are a day old by both clocks at the third.
--control adds an unrelated write before the third, whose swap removes the expired receipts.
With --lagging-node, the store's clock is right. Only seconds pass by it, so the third write must change nothing.
"""

import subprocess
import sys
from typing import Any

from harness import Cluster, Server, run_check

CLOCK_OFFSET_SOURCE = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *value) {
    int status = syscall(SYS_clock_gettime, clock, value);
    if (status == 0 && clock == CLOCK_REALTIME) value->tv_sec -= 86400;
    return status;
}
"""


def build_clock_library(cluster: Cluster) -> str:
    library_path = str(cluster.directory / "clock_offset.so")
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-o", library_path, "-"]
    subprocess.run(command, input=CLOCK_OFFSET_SOURCE.encode(), check=True)
    return library_path


def write_commit(node: Server, commit: str) -> tuple[int, Any]:
    body = {"upsert_rows": [{"id": 1, "commit": commit}]}
    return node.send_write("repo", body, headers={"Idempotency-Key": f"sync-{commit}"})


def restart_server(server: Server, library_path: str) -> None:
    server.stop_process()
    server.environment["LD_PRELOAD"] = library_path
    server.start_process()
    server.wait_until_ready()


def check_expired_key_is_a_new_write(cluster: Cluster, is_control: bool) -> str | None:
    is_expired, library_path = "--lagging-node" not in sys.argv, build_clock_library(cluster)
    store = cluster.start_store()
    if is_expired:
        restart_server(store, library_path)
    node = cluster.start_node(environment={"LD_PRELOAD": library_path})
    node.wait_until_ready()
    for commit in ("A", "B"):
        response = write_commit(node, commit)
        assert response[0] == 200, response
    node.stop_process()
    restart_server(store, "")
    restart_server(node, "")
    if is_control:
        assert node.send_write("repo", {"deletes": [2]})[0] == 200

    status, acknowledgement = write_commit(node, "A")
    assert status == 200, acknowledgement
    status, result = node.send_query("repo", {"rank_by": ["id", "asc"], "top_k": 10, "include_attributes": True})
    assert status == 200, result
    expected_rows = [{"id": 1, "commit": "A" if is_expired else "B"}]
    return None if result["rows"] == expected_rows else f"the rows are {result['rows']}, expected {expected_rows}"


run_check(check_expired_key_is_a_new_write)
