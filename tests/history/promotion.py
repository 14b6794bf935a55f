"""Ends a run with the loss of the store: promotes the backup, and records what a new cluster reads from it."""

import json
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import orjson

from check_history import load_lines
from cluster import BACKUP_BUCKET, Cluster
from model import ATTRIBUTES, FIRST_BALLAST_ID, Json

BACKUP_OPTION = f"--backup-store=s3://{BACKUP_BUCKET}"


def convert_to_monotonic(timestamp: str) -> float:
    return datetime.fromisoformat(timestamp).timestamp() - time.time() + time.monotonic()


def run_command(cluster: Cluster, binary: str, arguments: list[str]) -> str:
    """Returns the output, which must be that of a success."""
    command = [binary, *arguments, BACKUP_OPTION]
    result = subprocess.run(command, env=cluster.nodes[0].environment, capture_output=True, text=True, timeout=300)
    assert result.returncode == 0, f"{command} failed: {result.stdout[-2000:]}{result.stderr[-2000:]}"
    return result.stdout


def read_snapshot(cluster: Cluster, name: str) -> Json:
    """Returns the attempts of a query of `name`, and its version, rows and aggregates if it exists."""
    queries = [
        {"filters": ["id", "Lt", FIRST_BALLAST_ID], "top_k": 20, "include_attributes": True},
        {"filters": ["group", "Gte", 0], "aggregate_by": {"count": ["Count"], "sum": ["Sum", "stamp"]}},
    ]
    for index in range(30):
        node, start = cluster.nodes[index % len(cluster.nodes)], time.monotonic()
        status, body = node.send_request("POST", f"/v2/namespaces/{name}/query", {"queries": queries})
        if status not in (0, 429, 503):
            break
        time.sleep(0.5)
    record: Json = {"attempts": [[-1, start, time.monotonic(), status, "", "" if status == 200 else body.decode()]]}
    if status == 200:
        content = json.loads(body)
        rows = [[*map(row.get, ATTRIBUTES)] for row in content["results"][0]["rows"]]
        record |= {"new_version": content["snapshot_version"], "rows": rows}
        record["aggregations"] = content["results"][1]["aggregations"]
    return record


def promote_backup(cluster: Cluster, binary: str) -> None:
    """Writes a `promoted_query` for each namespace and branch of the record. The clients must have ended."""
    for node in cluster.nodes:
        node.stop_process()
        shutil.rmtree(cluster.directory / node.name, ignore_errors=True)
    stopped_at = time.monotonic()
    cluster.set_store_faults([])
    match = re.search(r"acknowledged before (\S+);", output := run_command(cluster, binary, ["restore", "--promote"]))
    assert match, f"the promotion printed {output!r}"
    complete_until = convert_to_monotonic(match[1])
    print(f"the promoted backup is complete until {stopped_at - complete_until:.1f} s before the nodes stopped")
    for node in cluster.nodes:
        options = [option for option in node.command[1:] if not option.startswith(("--store=", BACKUP_OPTION))]
        node.command = [binary, *options, f"--store=s3://{BACKUP_BUCKET}"]
        node.start_process()
    assert all(node.wait_until_ready(60) for node in cluster.nodes), "the promoted cluster is not ready after 60 s"
    records: list[Json] = []
    for name, lines in load_lines(cluster.directory).items():
        record = {"namespace": name, "kind": "promoted_query", "backup_times": [complete_until, stopped_at]}
        branches = {orjson.loads(line)["backup"] for line in lines if b'"backup":' in line}
        records += [record, *(record | {"backup": branch} for branch in sorted(branches))]
    with ThreadPoolExecutor(16) as executor, (cluster.directory / "history-promoted.jsonl").open("wb") as file:
        snapshots = executor.map(lambda record: read_snapshot(cluster, record.get("backup", record["namespace"])), records)
        for record, snapshot in zip(records, snapshots, strict=True):
            file.write(orjson.dumps(record | snapshot, option=orjson.OPT_APPEND_NEWLINE))
    for node in cluster.nodes:
        node.stop_process()
    print(run_command(cluster, binary, ["verify"]).strip().splitlines()[-1])
