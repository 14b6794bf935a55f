"""The sequential model of one namespace."""

from typing import Any, NamedTuple

Json = dict[str, Any]
ATTRIBUTES = ("id", "stamp", "group", "text", "extra")
# Queries return only the rows below this id.
FIRST_BALLAST_ID = 1000
Row = tuple[Any, ...]
# The ids that a write counts as "upserted", "patched", "deleted" and "affected".
Changes = dict[str, list[int]]


class State(NamedTuple):
    # In ascending order of id; `None` if the namespace is absent.
    rows: tuple[Row, ...] | None = None
    is_read_only: bool = False


def convert_rows(rows: list[list[Any]]) -> tuple[Row, ...]:
    return tuple(map(tuple, rows))


def matches_filter(condition: list[Any] | None, row: Row, incoming: Json | None = None) -> bool:
    if condition is None:
        return True
    if condition[0] == "And":
        return all(matches_filter(operand, row, incoming) for operand in condition[1])
    attribute, operator, operand = condition
    if isinstance(operand, dict):
        operand = (incoming or {})[operand["$ref_new"]]
    value = row[ATTRIBUTES.index(attribute)]
    return bool(value == operand if operator == "Eq" else value < operand)


def patch_row(row: Row, patch: Json) -> Row:
    return tuple(patch.get(attribute, value) for attribute, value in zip(ATTRIBUTES, row, strict=False))


def list_row_ids(body: Json) -> set[int]:
    return {row["id"] for row in body.get("upsert_rows", []) + body.get("patch_rows", [])} | set(body.get("deletes", []))


def has_condition(body: Json) -> bool:
    return any(key.endswith("_condition") for key in body) or "group" in body.get("patch_by_filter", {}).get("patch", {})


def find_refusal(state: State, record: Json) -> int | None:
    """Returns the status with which `state` refuses the write `record`."""
    if record["kind"] == "restore":
        return 400 if state.rows and "replaces" not in record else 403 if state.is_read_only else None
    if state.rows is None and "upsert_rows" not in record["body"]:
        return 404
    return 403 if state.is_read_only and record["kind"] != "read_only" else None


def apply_write(state: State, record: Json) -> tuple[State, Changes] | None:
    """Returns the next state and the changes that the response reports, or `None` if the write is refused."""
    if find_refusal(state, record):
        return None
    body = record["body"]
    match record["kind"]:
        case "delete":
            return State(), {}
        case "read_only":
            return State(state.rows, body["read_only"]), {}
        case "restore":
            return State(convert_rows(record["rows"])), {"affected": [row[0] for row in record["rows"]]}
    rows = {row[0]: row for row in state.rows or ()}
    deleted_ids, upserted_ids, patched_ids = [], [], set()
    if body.get("schema", {}).get("extra", {}).get("drop"):
        rows = {row_id: patch_row(row, {"extra": None}) for row_id, row in rows.items()}
    if "delete_by_filter" in body:
        remaining = {row_id: row for row_id, row in rows.items() if not matches_filter(body["delete_by_filter"], row)}
        deleted_ids, rows = [row_id for row_id in rows if row_id not in remaining], remaining
    if "patch_by_filter" in body:
        patched_ids = {row_id for row_id, row in rows.items() if matches_filter(body["patch_by_filter"]["filters"], row)}
        rows |= {row_id: patch_row(rows[row_id], body["patch_by_filter"]["patch"]) for row_id in patched_ids}
    for row in body.get("upsert_rows", ()):
        if row["id"] not in rows or matches_filter(body.get("upsert_condition"), rows[row["id"]], row):
            rows[row["id"]] = tuple(map(row.get, ATTRIBUTES))
            upserted_ids.append(row["id"])
    for patch in body.get("patch_rows", ()):
        if patch["id"] in rows and matches_filter(body.get("patch_condition"), rows[patch["id"]], patch):
            rows[patch["id"]] = patch_row(rows[patch["id"]], patch)
            patched_ids.add(patch["id"])
    for row_id in body.get("deletes", ()):
        if row_id in rows and matches_filter(body.get("delete_condition"), rows[row_id]):
            del rows[row_id]
            deleted_ids.append(row_id)
    changes = {"upserted": upserted_ids, "patched": list(patched_ids), "deleted": deleted_ids}
    return State(tuple(sorted(rows.values()))), changes | {"affected": [*upserted_ids, *patched_ids, *deleted_ids]}
