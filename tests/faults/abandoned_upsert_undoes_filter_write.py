"""Promises D6 and B3: a write whose client gave up does not overwrite a newer acknowledged one.

Trigger: a client times out on a bulk upsert whose segment PUT is slow, behind a proxy that does not pass on the close.
The node has had the whole request for 1 s. The client then patches a row of that upsert by filter, and reads it back.
The control patches the same row by id. With `--delete`, the newer write deletes the row instead.
Cause: `overlaps_footprint` in coldtier-engine/src/commit/footprint.rs compares the matches of a filter with the ids of
an earlier write only if that write `reads_rows`. For an upsert it compares only the new values.
"""

import os
import socket
import sys
import threading
import time

from harness import Cluster, Server, allocate_port, run_check, send_request

SEGMENT_KEY_PART = "/a/0"
OPEN_CONNECTIONS: list[socket.socket] = []


def start_proxy(node: Server) -> int:
    """Relays one request without delay, and keeps the upstream connection open after the client's close."""
    listener = socket.create_server(("127.0.0.1", allocate_port()))

    def relay_request() -> None:
        client, upstream = listener.accept()[0], socket.create_connection(("127.0.0.1", node.port))
        OPEN_CONNECTIONS.append(upstream)
        while chunk := client.recv(1 << 20):
            upstream.sendall(chunk)

    threading.Thread(target=relay_request, daemon=True).start()
    return listener.getsockname()[1]


def read_row(node: Server) -> list[dict]:
    query = {"rank_by": ["id", "asc"], "top_k": 1, "filters": ["id", "Eq", 0], "include_attributes": ["commit"]}
    return node.send_query("a", query)[1]["rows"]


def check_newer_write_lasts(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    (node,) = cluster.start_nodes(1)
    assert node.send_write("a", {"upsert_rows": [{"id": 0, "commit": "v1", "text": "x"}]})[0] == 200
    time.sleep(1)
    cluster.set_faults(
        [{"kind": {"type": "delay", "delay_ms": 3000}, "operations": ["put"], "key_contains": SEGMENT_KEY_PART}]
    )
    rows = [{"id": row_id, "commit": "v2", "text": os.urandom(1000).hex()} for row_id in range(1000)]
    assert send_request(start_proxy(node), "POST", "/v2/namespaces/a", {"upsert_rows": rows}, timeout=1)[0] == 0

    filters = ["commit", "Eq", "v1"]
    if "--delete" in sys.argv:
        write: dict[str, object] = {"deletes": [0]} if is_control else {"delete_by_filter": filters}
    elif is_control:
        write = {"patch_rows": [{"id": 0, "commit": "v3"}]}
    else:
        write = {"patch_by_filter": {"filters": filters, "patch": {"commit": "v3"}}}
    status, body = node.send_write("a", write)
    assert status == 200 and body["rows_affected"] == 1, body
    expected = read_row(node)
    time.sleep(6)
    actual = read_row(node)
    return (
        None if actual == expected else f"the acknowledged write left {expected}, and the abandoned one then stored {actual}"
    )


run_check(check_newer_write_lasts)
