"""Creates and reads many restore points, for the scripts in this directory."""

from typing import Any

from harness import Server

# A write that changes half of at least 20 rows gets a restore point.
ROW_COUNT = 20


def overwrite_rows(node: Server, namespace: str, tag: str, **attributes: Any) -> int:
    """Gives rows 0 to 19 the attribute `tag`, and returns the acknowledged snapshot version."""
    rows = [{"id": row_id, "tag": tag, **attributes} for row_id in range(ROW_COUNT)]
    status, body = node.send_write(namespace, {"upsert_rows": rows})
    assert status == 200, (status, body)
    return body["snapshot_version"]


def read_tag(node: Server, namespace: str, as_of: int | str | None = None) -> str:
    """Returns the tag of the first row, or a description of the error."""
    path = f"/v2/namespaces/{namespace}/query" + ("" if as_of is None else f"?as_of={as_of}")
    status, body = node.send_request("POST", path, {"rank_by": ["id", "asc"], "top_k": 1, "include_attributes": ["tag"]})
    return body["rows"][0].get("tag") if status == 200 else f"HTTP {status} {body}"


def list_points(node: Server, namespace: str) -> list[dict[str, Any]]:
    status, body = node.send_request("GET", f"/v2/namespaces/{namespace}/restore_points")
    assert status == 200, (status, body)
    return body["restore_points"]
