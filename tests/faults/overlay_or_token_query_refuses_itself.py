"""On an idle node, a query within the documented limits always gets a 429 if it has an overlay, several namespaces, or a
filtered token with BM25. Its coordinator holds query memory, and then waits for sessions that need memory from the same
share. The script sends one query at a time: for 1,000 rows of 56 KB, for one row of 56 MB, and with 100,000 values of 64
bytes in an `In` list. Each is sent twice. --control sends the same queries without an overlay or a token.
"""

import base64
import os
from typing import Any

from harness import Cluster, run_check

PART_NAMES = [f"part_{index}" for index in range(7)]
SCHEMA = {"id": "uint", "path": "string", "text": {"type": "string", "full_text_search": True}} | {
    name: {"type": "string", "filterable": False} for name in PART_NAMES
}
QUERY = {"rank_by": ["text", "BM25", "user"], "top_k": 1000, "include_attributes": True}
PATHS = [f"{index:064}" for index in range(100_000)]


def create_row(row_id: int, byte_count: int) -> dict[str, Any]:
    random_byte_count = byte_count // len(PART_NAMES) * 3 // 4
    parts = {name: base64.b64encode(os.urandom(random_byte_count)).decode() for name in PART_NAMES}
    return {"id": row_id, "path": PATHS[row_id], "text": "user"} | parts


def check_single_queries(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    [node] = cluster.start_nodes(1, ["--memory-cache-size=512MiB"])
    contents = {
        "edits": [],
        "files": [create_row(row_id, 56_000) for row_id in range(1000)],
        "large-row": [create_row(0, 56_000_000)],
        "small": [create_row(0, 100)],
    }
    for name, rows in contents.items():
        status, response = node.send_write(name, {"schema": SCHEMA, "upsert_rows": rows, "create_namespace": True})
        assert status == 200, (status, response)
    claims = {"namespaces": ["*"], "filters": ["path", "NotEq", "private"]}
    token_headers = {"Authorization": "Bearer " + node.send_request("POST", "/v1/tokens", claims)[1]["token"]}

    refusals = []
    for name, query in {"files": QUERY, "large-row": QUERY, "small": QUERY | {"filters": ["path", "In", PATHS]}}.items():
        path = f"/v2/namespaces/{name}/query"
        variants = {
            "an overlay": (path, query | {"overlay": {"namespace": "edits", "shadow_by": "path"}}, {}),
            "a token": (path, query, token_headers),
            "two namespaces": ("/v2/query", query | {"namespaces": [name, "edits"]}, {}),
        }
        for label, (route, body, headers) in ({"one namespace": (path, query, {})} if is_control else variants).items():
            statuses = [node.send_request("POST", route, body, headers=headers)[0] for _ in range(2)]
            assert set(statuses) <= {200, 429}, (name, label, statuses)
            if 200 not in statuses:
                refusals.append(f"{name} with {label}")
    return f"an idle node answered 429 twice for: {', '.join(refusals)}" if refusals else None


if __name__ == "__main__":
    run_check(check_single_queries)
