"""Checks the response to a write with `return_affected_ids`."""

from collections.abc import Iterator

from model import FIRST_BALLAST_ID, Changes, Json

KINDS = ("upserted", "patched", "deleted")
# A repeated poll gets this error if its ids do not follow from its counts.
LOST_IDS_MESSAGE = "its affected ids were lost"


def list_affected_ids(response: Json) -> list[list[int]]:
    return [sorted(response.get(f"{kind}_ids", [])) for kind in KINDS]


def matches_changes(record: Json, changes: Changes) -> bool:
    """Reports whether the response of the write `record` has the counts of `changes`, and their ids if it must."""
    response, copy_count = record["response"], record["copy_count"]
    counts = {f"rows_{kind}": len(row_ids) * copy_count for kind, row_ids in changes.items()}
    if any(response.get(name, count) != count for name, count in counts.items()):
        return False
    if not record["body"].get("return_affected_ids") or response.get("affected_ids_omitted"):
        return True
    offsets = range(0, copy_count * FIRST_BALLAST_ID, FIRST_BALLAST_ID)
    return list_affected_ids(response) == [
        sorted(row_id + offset for row_id in changes[kind] for offset in offsets) for kind in KINDS
    ]


def may_lose_ids(body: Json) -> bool:
    """Reports whether some outcome of `body` has ids that do not follow from its counts."""
    has_partial_upsert = "upsert_condition" in body and len(body["upsert_rows"]) > 1
    return has_partial_upsert or "delete_by_filter" in body or "patch_by_filter" in body


def find_id_errors(record: Json, first_deletion_time: float) -> Iterator[str]:
    """Checks what one call shows by itself. No ids follow from counts after a deletion, which removes their type."""
    response, follows_deletion = record.get("response", {}), record["attempts"][-1][2] > first_deletion_time
    if record["kind"] == "write":
        may_lack_ids = follows_deletion or may_lose_ids(record["body"])
        has_failed_for_ids = any(LOST_IDS_MESSAGE in attempt[5] for attempt in record["attempts"])
        if response.get("affected_ids_omitted") and not (may_lack_ids and record["is_keyed"]):
            yield "the response has affected_ids_omitted, although the write has no key or its ids follow from its counts"
        if has_failed_for_ids and (record["is_keyed"] or not may_lack_ids):
            yield "the write has failed for its ids, although it has a key or they follow from its counts"
    elif record["kind"] == "repeat" and record["attempts"][0][3] == 200:
        first = record["expected_response"]
        if response.get("affected_ids_omitted"):
            if not (follows_deletion or record["may_lose_ids"]):
                yield "a keyed repeat has affected_ids_omitted, although its ids follow from its counts"
        elif not first.get("affected_ids_omitted") and list_affected_ids(response) != list_affected_ids(first):
            yield "a keyed repeat has other ids than the first response"
