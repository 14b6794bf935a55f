"""Checks a recorded directory: `check_history.py DIRECTORY`. Exits with 1 if a promise is broken."""

import bisect
import functools
import multiprocessing
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import orjson

from affected_ids import LOST_IDS_MESSAGE
from cluster import KEY_LIFETIME_SECONDS
from consistency import WRITE_KINDS, Violation, check_namespace, is_key_refusal
from model import Json

# No request may fail if it starts this long after every node is ready again.
RECOVERY_SECONDS = 3.5
# After the last incident, the backup store stays reachable for at least this long.
FINAL_QUIET_SECONDS = 8
# The limits for the clients of other nodes if one node fails.
FAILOVER_FAULTS = ("kill", "pause", "restart", "power_loss")
FAILOVER_READ_SECONDS = 0.75
FAILOVER_WRITE_SECONDS = 5
# The former owner of a slot may create pins for this long after its move.
LEASE_SECONDS = 2
# A node answers a small write by its deadline, whatever it waits for.
WRITE_RESPONSE_SECONDS = 12


class Attempt(NamedTuple):
    start: float
    end: float
    node: int
    status: int
    is_failure: bool
    # "write", "sdk", "confirmed", "backup_restore", or the level of a query.
    category: str
    message: str


def load_lines(directory: Path) -> dict[str, list[bytes]]:
    """Groups the lines by their first field, the namespace."""
    lines = defaultdict(list)
    for path in sorted(directory.glob("history-*.jsonl")):
        with path.open("rb") as file:
            for line in file:
                if line.endswith(b"\n"):
                    lines[line.split(b'"', 4)[3].decode()].append(line)
    return lines


def list_attempts(record: Json) -> Iterator[Attempt]:
    category = "write" if record["kind"] in WRITE_KINDS else record.get("level")
    if category is None:
        return
    attempts = record["attempts"]
    # Only the result of a call with polls counts. It may have used any node.
    if record.get("mode") == "sdk" or record.get("poll_count"):
        category, attempts = record["mode"], [[-1, *attempts[-1][1:]]]
    if record.get("route") == "/restore_from_backup":
        category = "backup_restore"
    for attempt in attempts:
        node, start, end, status, code, message = attempt
        # The timeout of a client may be too short for a large write, or for the wait of 2 s behind each abandoned poll.
        # The times of a call with polls span all its requests.
        may_wait = record.get("abandons_polls") and (record["poll_count"] or end - start < WRITE_RESPONSE_SECONDS)
        may_be_slow = record.get("copy_count", 1) > 1 or may_wait
        is_abandoned = code == "abandoned" or (code == "timeout" and may_be_slow)
        if not is_abandoned and "changed nothing" not in message and LOST_IDS_MESSAGE not in message:
            is_failure = status in (0, 408, 429) or status >= 500 or is_key_refusal(attempt)
            yield Attempt(start, end, node, status, is_failure, category, f"{code} {message}" if is_failure else "")


def check_pins(records: list[Json], moves: list[Json]) -> Iterator[Violation]:
    """Finds the pins that have expired without a deletion, a purge or a new term of their namespace's slot."""
    slot = next((record["slot"] for record in records if "slot" in record), None)
    causes = [(move["start"], move["end"] + LEASE_SECONDS) for move in moves if slot in move["slots"]]
    causes += [(r["attempts"][0][1], r["attempts"][-1][2] + 1) for r in records if r["kind"] in ("delete", "purge")]
    pinned_at = {}
    for record in sorted(records, key=lambda record: record["attempts"][0][1 + (record["kind"] == "pin")]):
        _, start, end, status, _, _ = record["attempts"][0]
        if record["kind"] == "pin" and status == 200:
            pinned_at[record["version"]] = start
        elif status == 410 and record.get("level") == "pinned":
            pin_start = pinned_at[record["pinned_version"]]
            if not any(first < end and pin_start < last for first, last in causes):
                yield Violation("Pin", "the pin has expired early", record)


def check_revocations(records: list[Json], incidents: list[Json]) -> Iterator[Violation]:
    """Finds the calls that used a revoked key. The nodes reload the key file every 2 s."""
    revocations = [incident for incident in incidents if incident["names"][0] == "key_revocation"]
    periods = [(incident["injected"] + 2 + KEY_LIFETIME_SECONDS, incident["end"]) for incident in revocations]
    for record in records if periods else []:
        start, (_, _, end, status, _, _) = record["attempts"][0][1], record["attempts"][-1]
        needs_key = "rows" in record or record["kind"] in ("write", "metadata", "pin")
        if needs_key and status == 200 and any(first < start and end < last for first, last in periods):
            yield Violation("Revocation", "the call has succeeded without its key", record)


@functools.cache
def load_moves(directory: Path) -> list[Json]:
    moves = map(orjson.loads, (directory / "moves.jsonl").read_bytes().splitlines())
    return [move | {"slots": set(move["slots"])} for move in moves]


def describe_call(record: Json) -> str:
    """Returns the kind under which the summary counts `record`."""
    suffixes = {
        "_polled": record.get("poll_count"),
        "_proxied": record.get("uses_proxy"),
        "_as_of": record.get("level") == "as_of" or "as_of" in record.get("body", {}),
        "_restored": record["kind"] == "backup_query" and "backup_times" in record,
        "_ids": record.get("body", {}).get("return_affected_ids"),
        "_token": "token_filter" in record,
        "_overlay": "shadowed_values" in record,
        "_further_namespace": record["kind"] == "union_query" and "rows" in record and "union_rows" not in record,
    }
    return str(record["kind"] + "".join(suffix for suffix, applies in suffixes.items() if applies))


def check_lines(
    directory: Path, incidents: list[Json], lines: list[bytes]
) -> tuple[list[Violation], list[Attempt], Counter[str]]:
    records = [orjson.loads(line) for line in lines]
    attempts = [attempt for record in records for attempt in list_attempts(record)]
    violations = [*check_namespace(records), *check_pins(records, load_moves(directory)), *check_revocations(records, incidents)]
    return violations, attempts, Counter(map(describe_call, records))


def check_outage(incident: Json, attempts: list[Attempt]) -> Iterator[str]:
    for attempt in attempts:
        limit = {"write": 0, "sdk": 0, "confirmed": 0, "strong": 2, "eventual": 60, "minimum": 60}.get(attempt.category)
        age = attempt.start - incident["injected"]
        if limit is not None and attempt.status == 200 and age > limit and attempt.end < incident["end"]:
            yield f"answered {age:.1f} s into a storage outage: {attempt}"


def report_incident(incident: Json, attempts: list[Attempt]) -> list[Violation]:
    """Prints the effect of `incident` on the attempts up to the next one, and returns its violations."""
    start, end = incident["start"], incident["end"]
    if "backup_outage" in incident["names"]:
        attempts = [attempt for attempt in attempts if attempt.category != "backup_restore"]
    healthy = [attempt for attempt in attempts if attempt.node not in incident["victims"] + incident["unready"]]
    reads = [attempt for attempt in healthy if attempt.category in ("strong", "eventual", "minimum")]
    failed_writes = [attempt for attempt in healthy if attempt.category == "write" and attempt.is_failure]
    failures = [attempt for attempt in attempts if attempt.is_failure]
    failed_calls = [failure for failure in failures if failure.category == "sdk"]
    print(
        f"{start:9.1f} {'+'.join(incident['names'])} {incident['details']} nodes {incident['victims']} for {end - start:.1f} s,"
        f" also unready: {incident['unready']}, ready after {incident['ready'] - end:.1f} s; other nodes: {sum(read.is_failure for read in reads)} failed reads,"
        f" slowest {max((read.end - read.start for read in reads), default=0):.2f} s; {len(failed_writes)} failed writes,"
        f" last sent at {max((write.start for write in failed_writes), default=start) - start:.1f} s;"
        f" {len(failed_calls)} failed SDK calls;"
        f" last failure sent {max((failure.start for failure in failures), default=start) - end:+.1f} s from the repair"
    )
    problems = list(incident["problems"])
    late = [failure for failure in failures if failure.start > incident["ready"] + RECOVERY_SECONDS]
    if late:
        problems.append(f"{len(late)} attempts failed after the recovery, the last: {late[-1]}")
    if incident["names"][0] == "outage":
        problems += list(check_outage(incident, attempts))[:3]
    if incident["names"] in (["deploy"], ["backup_outage"]):
        problems += [f"a {incident['names'][0]} has failed {attempt}" for attempt in healthy if attempt.is_failure][:3]
    if incident["unready"] and "+".join(incident["names"]) in ("deploy", *FAILOVER_FAULTS):
        problems.append(f"the nodes {incident['unready']} were unready without a fault of their own")
    delayed = []
    if len(incident["names"]) == 1 and incident["names"][0] in FAILOVER_FAULTS:
        problems += [f"a failover has failed {read}" for read in reads if read.is_failure][:3]
        # The SDK's timeout of 6 s covers all polls of a call, so one request to an unresponsive node may use it up.
        problems += [f"a failover has failed {call}" for call in failed_calls if "Timeout" not in call.message][:3]
        delayed = [read for read in reads if read.end - read.start > FAILOVER_READ_SECONDS][:1]
        delayed += [write for write in failed_writes if incident["injected"] + FAILOVER_WRITE_SECONDS < write.start < end][:1]
    return [
        *(Violation("Availability", problem, incident) for problem in problems),
        *(Violation("FailoverTime", str(attempt), incident) for attempt in delayed),
    ]


def check_directory(directory: Path) -> int:
    violations: list[Violation] = []
    attempts: list[Attempt] = []
    counts: Counter[str] = Counter()
    incidents = [orjson.loads(line) for line in (directory / "faults.jsonl").read_bytes().splitlines()]
    with multiprocessing.Pool(4) as pool:
        for result in pool.imap_unordered(functools.partial(check_lines, directory, incidents), load_lines(directory).values()):
            violations += result[0]
            attempts += result[1]
            counts += result[2]
    # The backup store is cut off at the end of a run.
    cutoff_time = incidents[-1]["ready"] + FINAL_QUIET_SECONDS
    attempts = sorted(attempt for attempt in attempts if attempt.category != "backup_restore" or attempt.end < cutoff_time)
    indexes = [bisect.bisect_left(attempts, incident["start"], key=lambda attempt: attempt.start) for incident in incidents]
    for incident, first, last in zip(incidents, indexes, [*indexes[1:], len(attempts)], strict=False):
        next_start = attempts[last].start if last < len(attempts) else float("inf")
        # An attempt that overlaps the next incident may fail because of that.
        own_attempts = [attempt for attempt in attempts[first:last] if attempt.end < next_start]
        violations += report_incident(incident, own_attempts)
    early_failures = [attempt for attempt in attempts if attempt.is_failure and attempt.end < incidents[0]["start"]]
    violations += [Violation("Availability", f"failed before the first fault: {attempt}", {}) for attempt in early_failures[:3]]
    verdicts: Counter[str] = Counter()
    for verdict, message, record in violations:
        verdicts[verdict] += 1
        if verdicts[verdict] <= 5:
            print(f"\n{verdict}: {message}\n    at {record}")
    fault_count = sum(len(incident["names"]) for incident in incidents)
    call_count = counts.total() - counts["union_query_further_namespace"]
    print(f"\n{call_count} calls {dict(sorted(counts.items()))}, {fault_count} faults in {len(incidents)} incidents")
    print(f"BROKEN: {dict(verdicts)}" if violations else "holds")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(check_directory(Path(sys.argv[1])))
