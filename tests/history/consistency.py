"""Checks the record of one namespace against the model.

Calls whose response has a version are *ranked*: a write of version V has rank 2V, and a read rank 2V + 1. The ranks must agree
with real time. The search then replays them in order of rank, and inserts the *unranked* calls wherever real time allows:
refusals and other answers without a version, which it must insert, and writes with an unknown outcome, which it may.
"""

import bisect
import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from affected_ids import find_id_errors, matches_changes
from model import Json, State, apply_write, convert_rows, find_refusal, has_condition, list_row_ids, matches_filter
from unions import find_union_errors, is_shadowed

WRITE_KINDS = ("write", "delete", "read_only", "restore")
MARKER_SECONDS_MAX = 120
# The search with replays is exponential in the unknown writes. It only names a violation, so it may give up.
REPLAY_STATE_COUNT_MAX = 1000


class Violation(NamedTuple):
    verdict: str
    message: str
    record: Json


@dataclass(eq=False)
class Operation:
    record: Json
    start: float
    end: float
    rank: int = -1
    # Whether it must follow every call that ended before its start.
    is_strong: bool = True
    is_optional: bool = False
    # The optional earlier attempts of an acknowledged retry without a key.
    earlier_attempts: "Operation | None" = None
    has_acknowledged_retry: bool = False


class Configuration(NamedTuple):
    state: State
    minimum_rank: int
    pending: frozenset[Operation]
    # The applied earlier attempts, whose retry must change nothing.
    applied: frozenset[Operation]


def may_have_applied(attempt: list[object]) -> bool:
    """The 202 of a poll leaves the outcome unknown, unlike that of the write itself."""
    status, code = attempt[3:5]
    return (status != 202 or code == "polled") and status not in range(400, 500) and code not in ("unavailable", "connect")


def is_key_refusal(attempt: list[object]) -> bool:
    """A write that would create a namespace with a revoked key gets a 400."""
    return attempt[3] in (400, 403) and "encryption key" in str(attempt[5])


def build_write_operations(record: Json) -> Iterator[Operation]:
    attempts = record["attempts"]
    _, start, end, status, _, message = attempts[-1]
    unknown = [attempt for attempt in attempts if attempt[3] != 200 and may_have_applied(attempt)]
    is_confirmed = record.get("mode") == "confirmed"
    applies_once = record["is_keyed"] or (is_confirmed and end - start < record["receipt_seconds"])
    optional = None
    if unknown and not (status == 200 and applies_once):
        # A late poll may answer the latest 202 of a confirmed call.
        unknown_end = end if is_confirmed else unknown[-1][2]
        optional = Operation(record, unknown[0][1], unknown_end, is_optional=True, has_acknowledged_retry=status == 200)
        yield optional
    if status == 200:
        start = unknown[0][1] if unknown and applies_once else start
        yield Operation(record, start, end, 2 * record["response"]["snapshot_version"], earlier_attempts=optional)
    elif is_key_refusal(attempts[-1]) or (status == 404 and "as_of" in record["body"]):
        pass  # Neither shows the state: the backup store may lack the namespace.
    elif status in (403, 404) or (status == 400 and "already exists" in message):
        yield Operation(record, start, end)


def build_operations(record: Json) -> Iterator[Operation]:
    kind, (_, start, end, status, _, _) = record["kind"], record["attempts"][-1]
    is_strong = record.get("level", "strong") == "strong"
    if kind in WRITE_KINDS:
        yield from build_write_operations(record)
    elif "backup_times" in record:
        # The backup store has a snapshot that was current at some time of this period.
        if status in (200, 404) and "backup" not in record:
            yield Operation(record, record["backup_times"][0], record["backup_times"][1], is_strong=False)
    elif kind == "backup_query":
        if status == 200 and record["expected_rows"] is None:
            yield Operation(record, *record["clone_times"])
    elif kind == "listing":
        if status == 200:
            yield Operation(record, start, end, is_strong=not record["is_listed"] or record["is_final"])
    elif "version" in record:
        yield Operation(record, start, end, 2 * record["version"] + 1, is_strong)
    elif status == 404 and kind not in ("purge", "repeat", "backup_deletion"):
        if is_strong:
            yield Operation(record, start, end)
        elif "staleness" in record:
            yield Operation(record, start - min(record["staleness"], 60), end, is_strong=False)


def check_response(record: Json) -> Iterator[Violation]:
    """Checks what one call shows by itself."""
    for _, _, _, status, _, message in itertools.filterfalse(is_key_refusal, record["attempts"]):
        if status in (401, 409, 413, 422, 500) or (status == 400 and "already exists" not in message):
            yield Violation("UnexpectedStatus", f"{status}: {message}", record)
    retries = [] if record.get("mode") == "confirmed" else record["attempts"][0 if record.get("is_keyed") else 1 :]
    if any(attempt[4] == "unavailable" for attempt in retries):
        yield Violation("UnexpectedStatus", "a keyed or retried write has the code `unavailable`", record)
    if record["kind"] == "backup_query" and record["attempts"][0][3] == 404:
        yield Violation("Branch", "an acknowledged branch or copy is absent", record)
    is_final = record["kind"] == "promoted_query" or (record["kind"] == "query" and record.get("is_final"))
    if is_final and record["attempts"][0][3] not in (200, 404):
        yield Violation("Recovery", "the final query failed", record)
    if record["kind"] == "repeat" and record["attempts"][0][3] in (200, 400, 403, 404):
        fields = ("snapshot_version", "rows_affected", "rows_upserted", "rows_patched", "rows_deleted")
        if any(record["response"].get(field) != record["expected_response"].get(field) for field in fields):
            yield Violation("Idempotency", "the response to a keyed repeat differs from the first", record)
    if "union_rows" in record:
        yield from (Violation("ExactSnapshot", message, record) for message in find_union_errors(record))
    if "group_ids" not in record:
        return
    rows = record["rows"]
    if record["group_ids"] != [row[0] for row in rows if row[2] == record["group"]]:
        yield Violation("ExactSnapshot", "the filter disagrees with the rows of its snapshot", record)
    if record["word_ids"] != [row[0] for row in rows if row[3] == record["word"]]:
        yield Violation("ExactSnapshot", "the keyword ranking disagrees with the rows of its snapshot", record)
    copy_count = record["copy_count"]
    score = math.log((len(rows) * copy_count + 1) / (len(record["word_ids"]) * copy_count + 0.5))
    if not all(math.isclose(actual, score, rel_tol=1e-3) for actual in record["scores"]):
        yield Violation("ExactSnapshot", f"a BM25 score is not {score}", record)
    if record["aggregations"] != {"count": len(rows) * copy_count, "sum": sum(row[1] for row in rows) * copy_count}:
        yield Violation("ExactSnapshot", "an aggregate disagrees with the rows of its snapshot", record)
    if "neighbors" in record and record["neighbors"] != sorted([int(row[3][-1]) ** 2, row[0]] for row in rows):
        yield Violation("ExactSnapshot", "the vector ranking disagrees with the rows of its snapshot", record)
    if record.get("expected_rows") not in (None, rows):
        yield Violation("Branch", "the rows of a branch or copy have changed", record)
    if record["version"] < record.get("minimum_version", 0):
        yield Violation("MinSnapshotVersion", "the version is below the minimum", record)
    if record["version"] != record.get("pinned_version", record["version"]):
        yield Violation("Pin", "the version is not the pinned one", record)


def select_higher_rank(left: Operation, right: Operation) -> Operation:
    return right if right.rank > left.rank else left


def check_real_time(ranked: list[Operation]) -> Iterator[Violation]:
    strong = sorted((operation for operation in ranked if operation.is_strong), key=lambda operation: operation.end)
    writes = [operation for operation in strong if operation.rank % 2 == 0]
    for candidates, is_for_strong in ((strong, True), (writes, False)):
        ends = [operation.end for operation in candidates]
        highest = list(itertools.accumulate(candidates, select_higher_rank))
        for operation in ranked:
            if operation.is_strong != is_for_strong or "pinned_version" in operation.record:
                continue
            index = bisect.bisect_left(ends, operation.start - min(operation.record.get("staleness", 0), 60))
            if index and highest[index - 1].rank >= operation.rank + operation.rank % 2:
                earlier = highest[index - 1]
                verdict = "WriteOrder" if operation.rank % 2 == 0 else "StrongRead" if is_for_strong else "EventualRead"
                yield Violation(verdict, f"follows version {earlier.rank // 2} of {earlier.record}", operation.record)


def is_global(record: Json) -> bool:
    return bool(
        record["kind"] != "write" or record.get("is_barrier") or record["body"].get("schema", {}).get("extra", {}).get("drop")
    )


def matches_state(operation: Operation, state: State) -> bool:
    """Reports whether `state` gives the response of a read or a refusal."""
    record = operation.record
    status = record["attempts"][-1][3]
    if record["kind"] in WRITE_KINDS:
        return bool(find_refusal(state, record) == status)
    if record["kind"] == "listing":
        return bool(record["is_listed"] == (state.rows is not None))
    if status == 404:
        return state.rows is None
    if record.get("is_read_only", state.is_read_only) != state.is_read_only:
        return False
    if state.rows is None or "rows" not in record:
        return state.rows is not None
    visible_rows = (row for row in state.rows if matches_filter(record.get("token_filter"), row) and not is_shadowed(record, row))
    return convert_rows(record["rows"]) == tuple(visible_rows)


class OrderSearch:
    def __init__(self, operations: list[Operation], allows_replay: bool) -> None:
        """With `allows_replay`, a write with an unknown outcome may overwrite newer ones for 15 s."""
        self.allows_replay = allows_replay
        self.ranked = sorted((o for o in operations if o.rank >= 0), key=lambda o: (o.rank, o.start))
        self.unranked = sorted((o for o in operations if o.rank < 0), key=lambda o: -o.start)
        self.start_by_stamp = {
            row["stamp"]: operation.start
            for operation in self.ranked
            if operation.record["kind"] == "write" and operation.earlier_attempts is None
            for row in operation.record["body"].get("upsert_rows", []) + operation.record["body"].get("patch_rows", [])
        }

    def is_excluded(self, optional: Operation, write: Operation) -> bool:
        """Reports whether `optional` must not apply after the acknowledged `write`."""
        if write.earlier_attempts is optional:
            return True
        if self.allows_replay:
            return write.start > optional.end + 15
        records = (optional.record, write.record)
        return write.start > optional.end and bool(
            any(map(is_global, records)) or list_row_ids(records[0]["body"]) & list_row_ids(records[1]["body"])
        )

    def insert_reads(self, configuration: Configuration) -> Configuration:
        """Inserts every unranked read that fits, which never excludes an order."""
        pending = configuration.pending
        earliest_end = math.inf
        for operation in sorted((o for o in pending if not o.is_optional), key=lambda o: o.start):
            if operation.start <= earliest_end and matches_state(operation, configuration.state):
                pending = pending - {operation}
            elif operation.is_strong:
                earliest_end = min(earliest_end, operation.end)
        return configuration._replace(pending=pending)

    def apply_optional(self, configuration: Configuration, optional: Operation) -> Configuration | None:
        state, rank, pending, applied = configuration
        if any(not other.is_optional and other.end < optional.start for other in pending):
            return None
        result = apply_write(state, optional.record)
        if result is None:
            return None
        if not self.allows_replay and optional.record["kind"] == "write":
            changed_rows = set(state.rows or ()) - set(result[0].rows or ())
            if any(self.start_by_stamp.get(row[1], 0) > optional.end for row in changed_rows):
                return None
        return Configuration(
            result[0],
            rank + rank % 2,
            pending - {optional},
            applied | {optional} if optional.has_acknowledged_retry else applied,
        )

    def apply_ranked(self, configuration: Configuration, operation: Operation) -> Configuration | None:
        state, _, pending, applied = configuration
        if operation.is_strong and any(not other.is_optional and other.end < operation.start for other in pending):
            return None
        if operation.rank % 2:
            return Configuration(state, operation.rank, pending, applied) if matches_state(operation, state) else None
        record = operation.record
        result = apply_write(state, record)
        if result is None or not matches_changes(record, result[1]):
            return None
        if operation.earlier_attempts in applied and (result[0] != state or has_condition(record["body"])):
            return None
        pending = frozenset(other for other in pending if not (other.is_optional and self.is_excluded(other, operation)))
        return Configuration(result[0], operation.rank, pending, applied - {operation.earlier_attempts})

    def apply_group(self, configurations: set[Configuration], group: list[Operation], rank: float) -> set[Configuration]:
        """Returns the configurations after every order of `group`, whose operations have `rank`."""
        stack = [(configuration, frozenset(group)) for configuration in configurations]
        visited, results = set(), set()
        while stack:
            configuration, remaining = stack.pop()
            if configuration.pending:
                configuration = self.insert_reads(configuration)
            if configuration.minimum_rank > rank or (configuration, remaining) in visited:
                continue
            visited.add((configuration, remaining))
            if self.allows_replay and len(visited) > REPLAY_STATE_COUNT_MAX:
                return set()
            if not remaining:
                results.add(configuration)
            for operation in remaining:
                if successor := self.apply_ranked(configuration, operation):
                    stack.append((successor, remaining - {operation}))
            for operation in configuration.pending:
                if (
                    operation.is_optional
                    and (remaining or not group)
                    and (successor := self.apply_optional(configuration, operation))
                ):
                    stack.append((successor, remaining))
        return results

    def admit_operations(self, configurations: set[Configuration], latest_start: float) -> set[Configuration]:
        admitted = set()
        while self.unranked and self.unranked[-1].start <= latest_start:
            admitted.add(self.unranked.pop())
        return {c._replace(pending=c.pending | admitted) for c in configurations} if admitted else configurations

    def find_violation(self) -> Violation | None:
        ends = [operation.end if operation.is_strong else math.inf for operation in reversed(self.ranked)]
        earliest_ends = list(itertools.accumulate(ends, min))[::-1]
        configurations, index = {Configuration(State(), 0, frozenset(), frozenset())}, 0
        while index < len(self.ranked):
            first = self.ranked[index]
            count = 1
            while first.rank % 2 == 0 and index + count < len(self.ranked) and self.ranked[index + count].rank == first.rank:
                count += 1
            configurations = self.admit_operations(configurations, earliest_ends[index])
            successors = self.apply_group(configurations, self.ranked[index : index + count], first.rank)
            if not successors:
                return self.describe_failure(configurations, first.record)
            configurations, index = successors, index + count
        configurations = self.admit_operations(configurations, math.inf)
        if any(all(o.is_optional for o in c.pending) for c in self.apply_group(configurations, [], math.inf)):
            return None
        return self.describe_failure(
            configurations, next(o.record for c in configurations for o in c.pending if not o.is_optional)
        )

    @staticmethod
    def describe_failure(configurations: set[Configuration], record: Json) -> Violation:
        best = min(configurations, key=lambda configuration: sum(not o.is_optional for o in configuration.pending))
        pending = "".join(f"\n    {'optional' if o.is_optional else 'required'}: {o.record}" for o in list(best.pending)[:8])
        return Violation(
            "Linearizability",
            f"no order gives this response; one of {len(configurations)} states: {best.state}{pending}",
            record,
        )


def remove_ambiguous_listings(records: list[Json]) -> list[Json]:
    """A deleted name may be listed until the acknowledgement, or else until its marker is collected. Final listings are exact."""
    deletions = [r["attempts"] for r in records if r["kind"] == "delete" and any(map(may_have_applied, r["attempts"]))]
    periods = [(attempts[0][1], attempts[-1][2] + MARKER_SECONDS_MAX * (attempts[-1][3] != 200)) for attempts in deletions]
    return [
        record
        for record in records
        if not record.get("is_listed")
        or record["is_final"]
        or not any(start < record["attempts"][0][2] and record["attempts"][0][1] < end for start, end in periods)
    ]


def check_promotion(records: list[Json]) -> Iterator[Violation]:
    """Checks the versions, the hidden copies of rows and the branches in the promoted backup. The search checks the other rows."""
    versions = [
        r.get("version") or r.get("response", {}).get("snapshot_version", 0) for r in records if r["kind"] != "backup_query"
    ]
    copy_count = max(record.get("copy_count", 1) for record in records)
    branches = {r["backup"]: r for r in records if "clone_times" in r and "rows" in r}
    deleted_names = {record["backup"] for record in records if record["kind"] == "backup_deletion"}
    for record in (record for record in records if record["kind"] == "promoted_query"):
        rows, branch = record.get("rows"), branches.get(record.get("backup"))
        if rows is None:
            if branch and branch["clone_times"][1] < record["backup_times"][0] and branch["backup"] not in deleted_names:
                yield Violation("Backup", "the backup lacks a branch or copy from before its time of completeness", record)
            continue
        if record["aggregations"] != {"count": len(rows) * copy_count, "sum": sum(row[1] for row in rows) * copy_count}:
            yield Violation("Backup", "an aggregate disagrees with the rows of its snapshot", record)
        if branch and branch["rows"] != rows:
            yield Violation("Backup", f"a branch or copy had the rows {branch['rows']}", record)
        if record["new_version"] <= max(versions):
            yield Violation("Backup", f"the version is not above {max(versions)}", record)


def check_restore_points(records: list[Json]) -> Iterator[Violation]:
    """Finds the listed restore points that were absent before their expiry, without a purge."""
    purges = [record["attempts"][0] for record in records if record["kind"] == "purge"]
    # A purge that has failed may still run.
    periods = [(start, end + MARKER_SECONDS_MAX * (status != 200)) for _, start, end, status, _, _ in purges]
    for record in (record for record in records if "lifetime" in record):
        (listed_at, expires_at), (_, _, end, status, _, _) = record["lifetime"], record["attempts"][0]
        if status in (404, 410) and end < expires_at and not any(first < end and listed_at < last for first, last in periods):
            yield Violation("RestorePoint", "the restore point has expired early", record)


def check_affected_ids(records: list[Json]) -> Iterator[Violation]:
    """Finds the responses that lack their ids without a cause. The search checks the ids of the others."""
    first_deletion_time = min((r["attempts"][0][1] for r in records if r["kind"] == "delete"), default=math.inf)
    for record in records:
        yield from (Violation("AffectedIds", message, record) for message in find_id_errors(record, first_deletion_time))


def check_namespace(records: list[Json]) -> list[Violation]:
    records = remove_ambiguous_listings(records)
    violations = [violation for record in records for violation in check_response(record)]
    violations += [*check_promotion(records), *check_restore_points(records), *check_affected_ids(records)]
    operations = [operation for record in records for operation in build_operations(record)]
    violations += check_real_time([operation for operation in operations if operation.rank >= 0])
    if violation := OrderSearch(operations, allows_replay=False).find_violation():
        is_replay = OrderSearch(operations, allows_replay=True).find_violation() is None
        violations.append(violation._replace(verdict="NoReplay") if is_replay else violation)
    return violations
