"""Records random queries of single namespaces, unions, overlays and tokens under faults, and compares each with brute force.

Each namespace has one writer, which repeats a keyed write until it succeeds, so every version's rows are known.
"""

import argparse
import base64
import bisect
import itertools
import json
import multiprocessing
import os
import random
import shutil
import signal
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from cluster import CLIENT_GROUP_ID, Cluster
from faults import FaultInjector
from monitor import Monitor
from query_model import (
    SCHEMA,
    TOKEN_FILTERS,
    Entry,
    Json,
    find_result_errors,
    generate_filter,
    generate_query,
    generate_row,
    matches_filter,
)

sys.path.append(str(Path(__file__).parent.parent / "faults"))
from harness import send_request

ID_COUNTS = {"base-a": 3000, "base-b": 1200, "base-c": 300, "base-d": 20, "edits-a": 40, "edits-b": 12}
RACING_ID = 1_000_000
TRANSIENT_STATUSES = (0, 429, 503)
RETRY_TIMEOUT_SECONDS = 240
READER_COUNT = 6
RESTORE_ROUTE = "/restore"
FALSIFIED_RECORD_COUNT = 50
# With --scatter, each row has this many random bytes, so that `base-a` and `base-b` have several units.
PADDING_BYTES = 2400
SCATTERED_ROW_COUNT_MIN = 500


class Snapshot(NamedTuple):
    version: int
    sent_at: float
    acknowledged_at: float
    rows: dict[int, Json]
    is_restore: bool


SNAPSHOTS: dict[str, list[Snapshot]] = {}


def find_snapshot_index(name: str, version: int) -> int:
    """A merge raises the version too, so `version` may lie between those of two writes."""
    return bisect.bisect_right(SNAPSHOTS[name], version, key=lambda snapshot: snapshot.version) - 1


class Workload:
    def __init__(self, ports: list[int], seed: int, pause_seconds: float, has_padding: bool) -> None:
        self.ports, self.seed, self.pause_seconds, self.has_padding = ports, seed, pause_seconds, has_padding
        self.is_stopping = False
        self.stamps = itertools.count(1)
        self.records: list[Json] = []
        self.copies: list[Json] = []
        self.tokens: list[tuple[str, list[Any]]] = []

    def send_post(self, path: str, body: Json, headers: dict[str, str] | None = None, timeout: float = 8) -> tuple[int, Any]:
        return send_request(random.choice(self.ports), "POST", path, body, headers, timeout)

    def commit_write(self, name: str, body: Json, rows: dict[int, Json], route: str = "") -> None:
        """Repeats `body` until it succeeds, and records `rows` as its result."""
        if self.has_padding and "upsert_rows" in body:
            padded = [
                row | {"padding": base64.b64encode(random.randbytes(PADDING_BYTES)).decode()} for row in body["upsert_rows"]
            ]
            body = body | {"upsert_rows": padded, "schema": SCHEMA | {"padding": {"type": "string", "filterable": False}}}
        sent_at, headers = time.monotonic(), {"Idempotency-Key": f"key-{next(self.stamps)}"}
        while (response := self.send_post(f"/v2/namespaces/{name}{route}", body, headers, 20))[0] != 200:
            if response[0] not in TRANSIENT_STATUSES or time.monotonic() > sent_at + RETRY_TIMEOUT_SECONDS:
                raise RuntimeError(f"a write of {name} with the fields {list(body)} got {response}")
            time.sleep(0.2)
        SNAPSHOTS.setdefault(name, []).append(
            Snapshot(response[1]["snapshot_version"], sent_at, time.monotonic(), rows, route == RESTORE_ROUTE)
        )

    def create_data(self) -> None:
        generator = random.Random(self.seed)
        for prefix, (name, id_count) in itertools.product(["", "template-"], ID_COUNTS.items()):
            rows = {row_id: generate_row(generator, row_id, 0) for row_id in range(id_count)}
            body = {"upsert_rows": list(rows.values()), "schema": SCHEMA, "distance_metric": "euclidean_squared"}
            self.commit_write(prefix + name, body, rows)
        for row_filter in TOKEN_FILTERS:
            claims = {"namespaces": ["base-*", "edits-*"], "filters": row_filter, "expires_in_seconds": 7200}
            status, content = self.send_post("/v1/tokens", claims)
            assert status == 200, (status, content)
            self.tokens.append((content["token"], row_filter))

    def restore_namespace(self, name: str, generator: random.Random) -> None:
        status, content = self.repeat_request("GET", f"/v2/namespaces/{name}/restore_points")
        assert status == 200, (status, content)
        if content["restore_points"]:
            version = generator.choice(content["restore_points"])["snapshot_version"]
            self.commit_write(name, {"as_of": version}, SNAPSHOTS[name][find_snapshot_index(name, version)].rows, RESTORE_ROUTE)

    def run_writer(self, name: str) -> None:
        generator, restore_generator = random.Random(f"{self.seed}-{name}"), random.Random(f"{self.seed}-{name}-restores")
        while not self.is_stopping:
            time.sleep(generator.expovariate(1 / (10 * self.pause_seconds)) if generator.random() < 0.98 else 7)
            if restore_generator.random() < 0.06:
                self.restore_namespace(name, restore_generator)
                # Queries see the restored snapshot meanwhile.
                time.sleep(restore_generator.expovariate(1 / (10 * self.pause_seconds)))
            rows, stamp, choice = dict(SNAPSHOTS[name][-1].rows), next(self.stamps), generator.random()
            ids = generator.sample(range(ID_COUNTS[name]), min(generator.choice([2, 5, 12, 200]), ID_COUNTS[name] // 2))
            body: Json = {}
            if generator.random() < 0.1:
                pinning = {"pinning": generator.choice([None, {"replicas": 2}, {"replicas": 3}])}
                send_request(generator.choice(self.ports), "PATCH", f"/v1/namespaces/{name}/metadata", pinning, timeout=8)
            if choice < 0.04:
                field = generator.choice(["branch_from_namespace", "copy_from_namespace"])
                body[field] = {"source_namespace": f"template-{name}", "replace": True}
                rows = SNAPSHOTS[f"template-{name}"][0].rows
            elif choice < 0.3:
                patch = {"stamp": stamp, "teams": generator.sample("abcd", 1), "size": generator.randrange(-50, 200)}
                body["patch_rows"] = [patch | {"id": row_id} for row_id in ids]
                rows |= {row_id: rows[row_id] | patch for row_id in ids if row_id in rows}
            else:
                if choice < 0.4:
                    body["delete_by_filter"] = ["And", [["size", "Gt", 150], generate_filter(generator, 2)]]
                    rows = {row_id: row for row_id, row in rows.items() if not matches_filter(body["delete_by_filter"], row)}
                body |= {"deletes": ids[:1], "upsert_rows": [generate_row(generator, row_id, stamp) for row_id in ids[1:]]}
                rows.pop(ids[0], None)
                rows |= {row["id"]: row for row in body["upsert_rows"]}
            self.commit_write(name, body, rows)

    def repeat_request(self, method: str, path: str, body: Json | None = None) -> tuple[int, Any]:
        """Returns the first response that is not a transient failure."""
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        while (response := send_request(random.choice(self.ports), method, path, body, timeout=8))[0] in TRANSIENT_STATUSES:
            assert time.monotonic() < deadline, f"{method} {path} still gets {response}"
            time.sleep(0.2)
        return response

    def run_copier(self) -> None:
        """Starts asynchronous copies, and races half of them with a write of their destination."""
        while not self.is_stopping:
            source, name, start = random.choice(list(ID_COUNTS)), f"copy-{next(self.stamps)}", time.monotonic()
            status, content = self.send_post(f"/v2/namespaces/{name}/async", {"copy_from_namespace": source})
            if status not in (200, 202):
                self.records.append({"status": status, "response": content})
                time.sleep(0.2)
                continue
            if has_write := random.random() < 0.5:
                time.sleep(random.uniform(0, 0.6))
                row = generate_row(random.Random(), RACING_ID, 0)
                self.commit_write(name, {"upsert_rows": [row], "schema": SCHEMA, "distance_metric": "euclidean_squared"}, {})
            path, deadline = f"/v1/namespaces/{name}/operations/{content['token']}", time.monotonic() + RETRY_TIMEOUT_SECONDS
            while (poll := self.repeat_request("GET", path)[1]).get("status") == "running" and time.monotonic() < deadline:
                time.sleep(0.2)
            query = {"rank_by": ["id", "asc"], "top_k": 10_000, "include_attributes": ["stamp"]}
            rows = self.repeat_request("POST", f"/v2/namespaces/{name}/query", query)[1].get("rows", [])
            copy = {"source": source, "name": name, "has_write": has_write, "poll": poll, "start": start, "end": time.monotonic()}
            send_request(random.choice(self.ports), "DELETE", f"/v2/namespaces/{name}", timeout=8)
            self.copies.append(copy | {"stamps": {row["id"]: row["stamp"] for row in rows}})

    def run_reader(self, reader_index: int) -> None:
        generator = random.Random(f"{self.seed}-{reader_index}")
        while not self.is_stopping:
            time.sleep(generator.expovariate(1 / self.pause_seconds))
            bases = generator.sample(list(ID_COUNTS)[:4], generator.choice([1, 1, 1, 2, 3]))
            targets: list[Json] = [{"namespace": name} for name in bases]
            for target, name in zip(targets, generator.sample(list(ID_COUNTS)[4:], generator.choice([0, 0, 1, 2])), strict=False):
                target["overlay"] = {"namespace": name, "shadow_by": generator.choice(["id", "path", "size"])}
                target["overlay"] |= {"tombstone_attribute": "is_deleted"} if generator.random() < 0.6 else {}
            queries = [generate_query(generator) for _ in range(generator.choice([1, 1, 2]))]
            body: Json = {"queries": queries} if len(queries) > 1 else dict(queries[0])
            if len(targets) > 1:
                path, body["namespaces"] = (
                    "/v2/query",
                    [target if "overlay" in target else target["namespace"] for target in targets],
                )
            else:
                path = f"/v2/namespaces/{bases[0]}/query"
                body |= {"overlay": targets[0]["overlay"]} if "overlay" in targets[0] else {}
            token, row_filter = generator.choice(self.tokens) if generator.random() < 0.4 else (None, None)
            record = {"targets": targets, "queries": queries, "token_filter": row_filter, "start": time.monotonic()}
            status, content = self.send_post(path, body, {"Authorization": f"Bearer {token}"} if token else {})
            self.records.append(record | {"status": status, "response": content, "end": time.monotonic()})


def get_versions(record: Json) -> dict[str, int]:
    response = record["response"]
    return response.get("snapshot_versions") or {record["targets"][0]["namespace"]: response["snapshot_version"]}


def find_record_errors(record: Json) -> Iterator[str]:
    if record["status"] != 200:
        if record["status"] not in TRANSIENT_STATUSES:
            yield f"UnexpectedStatus: {record['status']} {record['response']}"
        return
    visible_rows = {}
    for name, version in get_versions(record).items():
        snapshots, index = SNAPSHOTS[name], find_snapshot_index(name, version)
        later = [snapshot.version for snapshot in snapshots[index + 1 :] if snapshot.acknowledged_at < record["start"]]
        if later or snapshots[index].sent_at > record["end"]:
            yield f"StrongRead: {name} has version {version}; acknowledged before the query: {later}"
        visible_rows[name] = [row for row in snapshots[index].rows.values() if matches_filter(record["token_filter"], row)]
    entries = []
    for target in record["targets"]:
        name = target["namespace"]
        rows = visible_rows[name]
        if overlay := target.get("overlay"):
            edits, attribute = visible_rows[overlay["namespace"]], overlay["shadow_by"]
            shadowed_values = {row[attribute] for row in edits if attribute in row}
            rows = [row for row in rows if row.get(attribute) not in shadowed_values]
            edits = [row for row in edits if not row.get(overlay.get("tombstone_attribute"))]
            entries += [Entry((name, row["id"], True), overlay["namespace"], row) for row in edits]
        entries += [Entry((name, row["id"], False), name, row) for row in rows]
    for query, result in zip(record["queries"], record["response"].get("results", [record["response"]]), strict=True):
        errors = find_result_errors(query, result, entries, record["targets"][0]["namespace"])
        yield from (f"WrongResult: {error}" for error in itertools.islice(errors, 1))


def list_record_errors(record: Json) -> list[str]:
    return list(find_record_errors(record))


def remove_token_filter(record: Json) -> Json | None:
    return record | {"token_filter": None} if record["token_filter"] else None


def remove_shadowing(record: Json) -> Json | None:
    """Claims that each overlay hides no row of its base."""
    if not any("overlay" in target for target in record["targets"]):
        return None
    targets = [t | {"overlay": t["overlay"] | {"shadow_by": "absent"}} if "overlay" in t else t for t in record["targets"]]
    return record | {"targets": targets}


def undo_restore(record: Json) -> Json | None:
    """Gives the version of a restore to an answer from the snapshot that it has replaced."""
    for name, version in get_versions(record).items():
        for snapshot in SNAPSHOTS[name][find_snapshot_index(name, version) + 1 :][:1]:
            if snapshot.is_restore:
                versions = get_versions(record) | {name: snapshot.version}
                response = record["response"] | {"snapshot_versions": versions}
                return record | {"response": response, "start": snapshot.acknowledged_at, "end": snapshot.acknowledged_at}
    return None


def check_falsifications(records: list[Json]) -> None:
    """Requires the checker to reject some falsified records of each kind. Others have the same answer either way."""
    answered = [record for record in records if record["status"] == 200]
    for falsify_record in (remove_token_filter, remove_shadowing, undo_restore):
        falsified = list(itertools.islice(filter(None, map(falsify_record, answered)), FALSIFIED_RECORD_COUNT))
        rejected_count = sum(any(error.startswith("WrongResult") for error in find_record_errors(r)) for r in falsified)
        print(f"{falsify_record.__name__}: {rejected_count} of {len(falsified)} falsified records are rejected")
        assert rejected_count, f"the checker accepts every record after {falsify_record.__name__}"


def find_copy_errors(copy: Json) -> Iterator[str]:
    stamps, result = dict(copy["stamps"]), copy["poll"].get("result", {})
    if copy["has_write"] and stamps.pop(RACING_ID, None) is None:
        yield f"LostWrite: {copy['name']} lacks the write that raced with its copy"
    if "success" not in result:
        if stamps or not copy["has_write"] or "error" not in result:
            yield f"Copy: {copy['name']} has {len(stamps)} copied rows, and its poll is {copy['poll']}"
        return
    snapshots = SNAPSHOTS[copy["source"]]
    first_index = max(index for index, snapshot in enumerate(snapshots) if snapshot.acknowledged_at < copy["start"])
    candidates = [snapshot.rows for snapshot in snapshots[first_index:] if snapshot.sent_at < copy["end"]]
    if not any(stamps == {row_id: row["stamp"] for row_id, row in rows.items()} for rows in candidates):
        yield f"Copy: {copy['name']} is no current snapshot of {copy['source']}"
    if result["success"]["rows_affected"] != len(stamps):
        yield f"Copy: {copy['name']} has {len(stamps)} copied rows, and its result is {result}"


def find_order_errors(records: list[Json]) -> Iterator[tuple[str, Json]]:
    """Yields the queries that show an older version than a query that had ended, and the writes whose version did not rise."""
    answered = [record for record in records if record["status"] == 200]
    shown_versions: Counter[str] = Counter()
    for _, is_end, index in sorted(
        (record[key], key == "end", index) for index, record in enumerate(answered) for key in ("start", "end")
    ):
        for name, version in get_versions(answered[index]).items():
            if is_end:
                shown_versions[name] = max(shown_versions[name], version)
            elif version < shown_versions[name]:
                yield f"StrongRead: {name} has version {version} after {shown_versions[name]}", answered[index]
    for name, snapshots in SNAPSHOTS.items():
        for earlier, later in itertools.pairwise(snapshots):
            if later.version < earlier.version or (later.version == earlier.version and later.rows != earlier.rows):
                yield f"WriteOrder: {name} has version {later.version} after {earlier.version}", {}


def record_queries(arguments: argparse.Namespace) -> tuple[Workload, int]:
    """Returns the workload with its records, and the number of faults."""
    directory, generator, fault_count = arguments.output_directory, random.Random(arguments.seed), 0
    options = ["--store=s3://bucket", *[f"--max-segment-rows={SCATTERED_ROW_COUNT_MIN}"] * arguments.scatter]
    cluster = Cluster(arguments.binary, directory, arguments.first_port, 4, "brief", options, False)
    workload = Workload([node.port for node in cluster.nodes], arguments.seed, arguments.pause, arguments.scatter)
    injector = FaultInjector(cluster, arguments.seed, arguments.binary)
    os.setgid(CLIENT_GROUP_ID)
    try:
        cluster.start_processes()
        monitor = Monitor(cluster, "/bucket/map/current")
        workload.create_data()
        with ThreadPoolExecutor(len(ID_COUNTS) + READER_COUNT + 1) as executor:
            clients = [executor.submit(workload.run_copier), *(executor.submit(workload.run_writer, name) for name in ID_COUNTS)]
            clients += [executor.submit(workload.run_reader, index) for index in range(READER_COUNT)]
            try:
                deadline = time.monotonic() + arguments.duration
                names = generator.sample(arguments.faults, len(arguments.faults))
                while time.sleep(5) or time.monotonic() < deadline:  # type: ignore[func-returns-value]
                    if names:
                        injector.run_incident([names[fault_count % len(names)]], generator.choice([0.5, 2, 5]), 0)
                        workload.records += [{"status": -1, "response": problem} for problem in injector.incident.problems]
                        fault_count += 1
            finally:
                workload.is_stopping = True
        for client in clients:
            client.result()
        monitor.stop_threads()
    finally:
        cluster.stop_processes()
        for server in (cluster.store, *cluster.nodes):
            shutil.rmtree(directory / server.name, ignore_errors=True)
    return workload, fault_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("output_directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--duration", type=float, default=180, help="seconds in which incidents start")
    parser.add_argument("--first-port", type=int, default=20000, help="the store's port; the nodes use the next ones")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--pause", type=float, default=0.05, help="mean seconds between a client's queries")
    parser.add_argument("--faults", nargs="*", default=FaultInjector.list_fault_names(), help="default: all")
    parser.add_argument("--scatter", action="store_true", help="spreads the two largest namespaces over the nodes")
    arguments = parser.parse_args()
    if "COLDTIER_HISTORY_IS_ISOLATED" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"COLDTIER_HISTORY_IS_ISOLATED": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    arguments.output_directory.mkdir(parents=True)
    workload, fault_count = record_queries(arguments)
    records = workload.records
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    # The forked workers inherit SNAPSHOTS.
    with multiprocessing.Pool(4) as pool:
        errors = pool.map(list_record_errors, records, 20)
    violations = [(message, record) for messages, record in zip(errors, records, strict=True) for message in messages]
    violations += find_order_errors(records)
    violations += [(message, copy) for copy in workload.copies for message in find_copy_errors(copy)]
    (arguments.output_directory / "violations.jsonl").write_text("".join(f"{json.dumps(entry)}\n" for entry in violations))
    for message, _ in violations[:10]:
        print(message[:400])
    statuses = dict(Counter(record["status"] for record in records))
    snapshots = list(itertools.chain(*SNAPSHOTS.values()))
    restore_count = sum(snapshot.is_restore for snapshot in snapshots)
    print(
        f"queries by status: {statuses}; {len(snapshots)} writes, {restore_count} of them restores; {len(workload.copies)} copies"
    )
    print(f"{fault_count} faults; {len(violations)} violations")
    check_falsifications(records)
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(main())
