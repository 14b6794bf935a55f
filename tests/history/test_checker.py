"""Proves that the checker detects violations: `test_checker.py DIRECTORY [MUTATION...]` doctors a record that passes."""

import contextlib
import random
import sys
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import orjson

from affected_ids import may_lose_ids
from check_history import check_pins, load_lines, load_moves
from consistency import check_namespace
from model import ATTRIBUTES, Json, matches_filter

TRIAL_COUNT = 10
Mutation = Callable[[list[Json], random.Random], None]


def list_strong_queries(records: list[Json]) -> list[Json]:
    return [record for record in records if record["kind"] == "query" and record["level"] == "strong" and "rows" in record]


def list_observed_upserts(records: list[Json]) -> list[Json]:
    """Returns the upserts that were acknowledged at their first attempt, and that a query has shown."""
    stamps = {row[1] for record in list_strong_queries(records) for row in record["rows"]}
    writes = [record for record in records if record["kind"] == "write" and [a[3] for a in record["attempts"]] == [200]]
    writes = [write for write in writes if not {"patch_rows", "upsert_condition"} & set(write["body"])]
    return [write for write in writes if any(row["stamp"] in stamps for row in write["body"].get("upsert_rows", []))]


def shift_times(record: Json, seconds: float) -> None:
    for attempt in record["attempts"]:
        attempt[1:3] = [attempt[1] + seconds, attempt[2] + seconds]


def lose_write(records: list[Json], generator: random.Random) -> None:
    """Adds an acknowledged write that the query of its version does not show."""
    versions = {record["version"] for record in list_strong_queries(records)}
    write = generator.choice([w for w in list_observed_upserts(records) if w["response"]["snapshot_version"] in versions])
    write["body"]["upsert_rows"].append({"id": 50, "stamp": 1, "group": 9, "text": ""})
    write["response"]["rows_upserted"] += 1
    write["response"]["rows_affected"] += 1


def make_strong_query_stale(records: list[Json], generator: random.Random) -> None:
    shift_times(generator.choice(list_strong_queries(records)[:100]), 4)


def make_eventual_query_stale(records: list[Json], generator: random.Random) -> None:
    shift_times(generator.choice([r for r in records[:200] if r.get("level") == "eventual" and "rows" in r]), 70)


def reorder_write(records: list[Json], generator: random.Random) -> None:
    shift_times(generator.choice(list_observed_upserts(records)[:10]), 4)


def apply_refused_write(records: list[Json], generator: random.Random) -> None:
    generator.choice(list_observed_upserts(records))["attempts"][0][3:5] = [429, "overloaded"]


def replay_abandoned_write(records: list[Json], generator: random.Random) -> None:
    write = generator.choice(list_observed_upserts(records)[20:])
    write["attempts"][0][3:5] = [0, "timeout"]
    shift_times(write, -12)


def change_row_count(records: list[Json], generator: random.Random) -> None:
    generator.choice(list_observed_upserts(records))["response"]["rows_upserted"] += 1


def change_row(records: list[Json], generator: random.Random) -> None:
    generator.choice([record for record in list_strong_queries(records) if record["rows"]])["rows"][0][4] = "wrong"


def hide_namespace(records: list[Json], generator: random.Random) -> None:
    query = generator.choice(list_strong_queries(records))
    query["attempts"][0][3] = 404
    del query["version"], query["group_ids"]


def change_score(records: list[Json], generator: random.Random) -> None:
    generator.choice([record for record in list_strong_queries(records) if record["scores"]])["scores"][0] *= 1.01


def apply_keyed_repeat(records: list[Json], generator: random.Random) -> None:
    repeats = [record for record in records if record["kind"] == "repeat" and record["attempts"][0][3] == 200]
    generator.choice(repeats)["response"]["snapshot_version"] += 1


def list_union_queries(records: list[Json]) -> list[Json]:
    return [record for record in records if record["kind"] == "union_query" and record["level"] == "strong" and "rows" in record]


def make_union_query_stale(records: list[Json], generator: random.Random) -> None:
    shift_times(generator.choice(list_union_queries(records)[:20]), 4)


def hide_unshadowed_row(records: list[Json], generator: random.Random) -> None:
    generator.choice([r for r in list_union_queries(records) if "shadowed_values" in r and r["rows"]])["rows"].pop()


def change_union_score(records: list[Json], generator: random.Random) -> None:
    generator.choice([record for record in list_union_queries(records) if record.get("ranking")])["ranking"][0][2] *= 1.01


def make_backup_stale(records: list[Json], generator: random.Random) -> None:
    """Claims that the backup was complete until after its snapshot had been replaced."""
    record = generator.choice([record for record in records if "backup_times" in record and record.get("rows")][:3])
    record["backup_times"] = [record["backup_times"][1] + 15] * 2


def tear_promoted_snapshot(records: list[Json], generator: random.Random) -> None:
    """Gives a row of the promoted backup the values of its first write."""
    promoted = next(record for record in records if record["kind"] == "promoted_query" and "backup" not in record)
    first = next(record for record in records if record.get("is_barrier"))["body"]["upsert_rows"][0]
    promoted["rows"] = [[*map(first.get, ATTRIBUTES)], *(row for row in promoted["rows"] if row[0] != first["id"])]
    promoted["aggregations"] = {"count": len(promoted["rows"]), "sum": sum(row[1] for row in promoted["rows"])}


def repeat_version_after_promotion(records: list[Json], generator: random.Random) -> None:
    promoted = next(record for record in records if record["kind"] == "promoted_query" and "backup" not in record)
    promoted["new_version"] = list_strong_queries(records)[-1]["version"]


def change_restore_point(records: list[Json], generator: random.Random) -> None:
    generator.choice([r for r in records if r.get("level") == "as_of" and r.get("rows")])["rows"][0][4] = "wrong"


def expire_restore_points(records: list[Json], generator: random.Random) -> None:
    for query in (record for record in records if record.get("level") == "as_of" and "rows" in record):
        query["attempts"][0][3] = 410
        del query["version"], query["group_ids"]


def expire_pin(records: list[Json], generator: random.Random) -> None:
    """Expires the first use of each pin, since a purge excuses some."""
    for query in {r["pinned_version"]: r for r in reversed(records) if r.get("level") == "pinned" and "rows" in r}.values():
        query["attempts"][0][3] = 410
        del query["version"], query["group_ids"]


def list_confirmed_writes_with_ids(records: list[Json]) -> list[Json]:
    writes = [r for r in records if r["kind"] == "write" and r["poll_count"] and r["attempts"][-1][3] == 200]
    return [write for write in writes if "upserted_ids" in write["response"] and not may_lose_ids(write["body"])]


def change_affected_id(records: list[Json], generator: random.Random) -> None:
    generator.choice(list_confirmed_writes_with_ids(records))["response"]["upserted_ids"][0] = 50


def remove_affected_ids(records: list[Json], generator: random.Random) -> None:
    del generator.choice(list_confirmed_writes_with_ids(records))["response"]["upserted_ids"]


def omit_inferable_ids(records: list[Json], generator: random.Random) -> None:
    generator.choice(list_confirmed_writes_with_ids(records))["response"]["affected_ids_omitted"] = True


def change_ids_of_repeat(records: list[Json], generator: random.Random) -> None:
    repeats = [record for record in records if record["kind"] == "repeat" and "upserted_ids" in record["response"]]
    generator.choice(repeats)["response"]["upserted_ids"][0] = 50


def reveal_shadowed_row(records: list[Json], generator: random.Random) -> None:
    """Claims that the overlay has the value of a row that the query of its base has returned."""
    query = generator.choice([r for r in list_union_queries(records) if "shadowed_values" in r and r["rows"]])
    query["shadowed_values"].append(query["rows"][0][ATTRIBUTES.index(query["shadow_by"])])


def ignore_token_filter(records: list[Json], generator: random.Random) -> None:
    """Gives a token to a query that has returned a row which its filter hides."""
    token_filter = next(record["token_filter"] for record in records if "token_filter" in record)
    queries = [r for r in records if r["kind"] in ("query", "union_query") and "rows" in r]
    query = generator.choice([r for r in queries if not all(matches_filter(token_filter, row) for row in r["rows"])])
    query["token_filter"] = token_filter


def hide_row_from_token(records: list[Json], generator: random.Random) -> None:
    """Removes a visible row from the answer of a union's further namespace, which no ranking of its record contradicts."""
    queries = [r for r in list_union_queries(records) if "token_filter" in r and r["rows"] and "union_rows" not in r]
    generator.choice(queries)["rows"].pop()


def list_restores(records: list[Json]) -> list[Json]:
    """Returns the restores in place that were acknowledged at their first attempt, and whose version a query has shown."""
    versions = {record["version"] for record in list_strong_queries(records) if "token_filter" not in record}
    restores = [r for r in records if r["kind"] == "restore" and "as_of" in r["body"] and [a[3] for a in r["attempts"]] == [200]]
    return [restore for restore in restores if restore["rows"] and restore["response"]["snapshot_version"] in versions]


def restore_wrong_snapshot(records: list[Json], generator: random.Random) -> None:
    """Changes the rows of the restore point, so that the later queries show another snapshot."""
    for row in generator.choice(list_restores(records))["rows"]:
        row[4] = "wrong"


def apply_refused_restore(records: list[Json], generator: random.Random) -> None:
    generator.choice(list_restores(records))["attempts"][0][3:5] = [429, "overloaded"]


def falsify_history(histories: list[list[Json]], mutate_records: Mutation, generator: random.Random) -> list[Json]:
    """Returns a changed copy of any history that has a record for `mutate_records`."""
    for history in generator.sample(histories, len(histories)):
        records: list[Json] = orjson.loads(orjson.dumps(history))
        with contextlib.suppress(IndexError):
            mutate_records(records, generator)
            return records
    raise ValueError(f"none of {len(histories)} namespaces has a record for {mutate_records.__name__}")


def main() -> int:
    lines_by_name, moves = load_lines(Path(sys.argv[1])), load_moves(Path(sys.argv[1]))

    def load_histories(kind: str) -> list[list[Json]]:
        histories = [[orjson.loads(line) for line in lines] for name, lines in lines_by_name.items() if name.startswith(kind)]
        return [records for records in histories if not check_namespace(records) and not any(check_pins(records, moves))]

    plain_histories, lifecycle_histories = load_histories("plain"), load_histories("lifecycle")
    restore_mutations: list[Mutation] = [restore_wrong_snapshot, apply_refused_restore]
    generator, missed_count = random.Random(1), 0
    mutations: list[Mutation] = [
        *(lose_write, make_strong_query_stale, make_eventual_query_stale, reorder_write, apply_refused_write),
        *(replay_abandoned_write, change_row_count, change_row, hide_namespace, change_score, apply_keyed_repeat),
        *(make_union_query_stale, hide_unshadowed_row, change_union_score),
        *(make_backup_stale, tear_promoted_snapshot, repeat_version_after_promotion, change_restore_point),
        *(expire_restore_points, expire_pin),
        *(change_affected_id, remove_affected_ids, omit_inferable_ids, change_ids_of_repeat),
        *(reveal_shadowed_row, ignore_token_filter, hide_row_from_token, *restore_mutations),
    ]
    for mutate_records in [mutation for mutation in mutations if mutation.__name__ in sys.argv[2:]] or mutations:
        verdicts: Counter[str] = Counter()
        for _ in range(TRIAL_COUNT):
            histories = lifecycle_histories if mutate_records in restore_mutations else plain_histories
            records = falsify_history(histories, mutate_records, generator)
            violations = [*check_namespace(records), *check_pins(records, moves)]
            verdicts["+".join(sorted({violation.verdict for violation in violations})) or "missed"] += 1
        print(mutate_records.__name__, dict(verdicts))
        missed_count += verdicts["missed"]
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
