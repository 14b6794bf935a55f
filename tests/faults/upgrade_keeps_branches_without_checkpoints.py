"""Promises B2 and G4: a branch whose checkpoints release 0.4.0 has removed keeps its rows after the upgrade.

The fixture is a store and its backup, in which the resets of three branches were undone. Each still has its rows.
The script upgrades it, deletes the sources, and waits for sweeps. Then it promotes the backup and does the same there.
`--promote-first` promotes the backup as 0.4.0 has left it. `--hold-version` stays at format version 4.
`--write-fixture` creates the fixture, given the binary of commit e650dd83. The control deletes no source.
"""

import base64
import io
import random
import re
import signal
import subprocess
import sys
import tarfile
import time
from pathlib import Path
from typing import Any

from harness import Cluster, Server, run_check

FIXTURE_PATH = Path(__file__).parent / "fixtures/release-0.4.0-missing-checkpoints.tar.xz"
ROWS = [{"id": i, "payload": base64.b85encode(random.Random(i % 50).randbytes(2000)).decode()} for i in range(300)]
# By branch, the sweeps of its source after the restore. With one, the source has no checkpoint left.
SWEEP_COUNTS = {"swept": 1, "unswept": 0, "into": 1}
BACKUP_OPTIONS = ["--backup-store=s3://backup", "--backup-interval=1s"]
COLLECTION_OPTIONS = ["--garbage-grace-period=1s", "--sweep-interval=4s"]


def require_success(response: tuple[int, Any]) -> Any:
    assert response[0] == 200, response
    return response[1]


def run_command(cluster: Cluster, *arguments: str) -> None:
    environment = {"AWS_ENDPOINT_URL": cluster.store.url, "AWS_ALLOW_HTTP": "true", "AWS_REGION": "us-east-1"}
    environment |= {"AWS_ACCESS_KEY_ID": "operator", "AWS_SECRET_ACCESS_KEY": "unused"}
    result = subprocess.run([cluster.binary, *arguments], env=environment, capture_output=True, text=True, timeout=90)
    assert result.returncode == 0, result.stderr


def purge_namespace(node: Server, name: str) -> None:
    require_success(node.send_request("POST", f"/v2/namespaces/{name}/purge"))


def write_fixture(cluster: Cluster, _: bool) -> None:
    store = cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, BACKUP_OPTIONS)
    time.sleep(2)

    def remove_unused_checkpoints(source: str) -> None:
        purge_namespace(node, source)
        # The removal waits for the backup.
        time.sleep(10)

    for name, sweep_count in SWEEP_COUNTS.items():
        source, branch = f"{name}-source", "work" if name == "into" else name
        schema = {"payload": {"type": "string", "filterable": False}}
        require_success(node.send_write(source, {"upsert_rows": ROWS, "schema": schema}))
        reset = {"branch_from_namespace": {"source_namespace": source, "replace": True}}
        version = require_success(node.send_write(branch, reset))["snapshot_version"]
        require_success(node.send_write(branch, reset))
        remove_unused_checkpoints(source)
        if name == branch:
            require_success(node.send_request("POST", f"/v2/namespaces/{name}/restore", {"as_of": version}))
        else:
            earlier = {"source_namespace": branch, "as_of": version}
            require_success(node.send_write(name, {"branch_from_namespace": earlier}))
            require_success(node.send_request("DELETE", f"/v2/namespaces/{branch}"))
            purge_namespace(node, branch)
        for _sweep in range(sweep_count):
            remove_unused_checkpoints(source)
    run_command(cluster, "backup", f"--url={node.url}")
    node.stop_process(signal.SIGTERM)
    with tarfile.open(FIXTURE_PATH, "w:xz") as archive:
        for bucket in ("bucket", "backup"):
            listing = require_success(store.send_request("GET", f"/{bucket}?list-type=2")).decode()
            for key in re.findall("<Key>(.*?)</Key>", listing):
                body = store.send_request("GET", f"/{bucket}/{key}")[1]
                body = body if isinstance(body, bytes) else str(body).encode()
                member = tarfile.TarInfo(f"{bucket}/{key}")
                member.size = len(body)
                archive.addfile(member, io.BytesIO(body))


def find_lost_rows(node: Server, is_control: bool) -> str | None:
    """Deletes the sources, lets collection and a purge remove what they can, and queries the branches."""
    sources = [] if is_control else [f"{name}-source" for name in SWEEP_COUNTS]
    for source in sources:
        assert node.send_request("DELETE", f"/v2/namespaces/{source}")[0] in (200, 404)
    time.sleep(10)
    for source in sources:
        purge_namespace(node, source)
    require_success(node.send_request("POST", "/admin/drop-caches"))
    for name in SWEEP_COUNTS:
        status, body = node.send_query(name, {"rank_by": ["id", "asc"], "top_k": 1000, "include_attributes": True})
        if status != 200 or body["rows"] != ROWS:
            return f"the query of {name!r} got {status}: {str(body)[:250]}"
    return None


def check_branches(cluster: Cluster, is_control: bool) -> str | None:
    store = cluster.start_store("instant")
    with tarfile.open(FIXTURE_PATH) as archive:
        for member in archive:
            file = archive.extractfile(member)
            assert file is not None
            require_success(store.send_request("PUT", f"/{member.name}", file.read()))
    options = COLLECTION_OPTIONS + (["--max-format-version=4"] if "--hold-version" in sys.argv else [])
    if "--promote-first" not in sys.argv:
        (node,) = cluster.start_nodes(1, options + BACKUP_OPTIONS)
        # The loaded fixture is a copy of the backup's store.
        run_command(cluster, "backup", "--adopt", f"--url={node.url}")
        if violation := find_lost_rows(node, is_control):
            return f"after the upgrade, {violation}"
        run_command(cluster, "backup", f"--url={node.url}")
        node.stop_process()
    run_command(cluster, "restore", "--promote", "--backup-store=s3://backup")
    (promoted,) = cluster.start_nodes(1, [*options, "--store=s3://backup"])
    violation = find_lost_rows(promoted, is_control)
    return violation and f"after the promotion, {violation}"


run_check(write_fixture if "--write-fixture" in sys.argv else check_branches)
