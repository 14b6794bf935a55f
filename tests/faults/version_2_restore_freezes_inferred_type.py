"""Promise under --max-format-version 2: a restore accepts the writes of its source. --control omits the option."""

import subprocess
from typing import Any

from harness import Cluster, run_check


def run_command(cluster: Cluster, *arguments: str, **options: Any) -> subprocess.CompletedProcess[str]:
    command = [cluster.binary, *arguments, f"--url={cluster.nodes[0].url}"]
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | options
    return subprocess.run(command, cwd=cluster.directory, text=True, **options)


def check_command(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, [] if is_control else ["--max-format-version=2"])
    assert node.send_write("source", {"upsert_rows": [{"id": 1, "boost": 1}]})[0] == 200
    run_command(cluster, "export", "source", "rows.parquet", check=True)
    run_command(cluster, "import", "restored", "rows.parquet", check=True)
    write = {"upsert_rows": [{"id": 2, "boost": 1.5}]}
    assert node.send_write("source", write)[0] == 200
    status, body = node.send_write("restored", write)
    return None if status == 200 else f"only the restored namespace refuses the write: {body}"


run_check(check_command)
