"""Promise: `[]` in a column of object lists has one value in every batch. --control uses one batch."""

import subprocess
from typing import Any

from harness import Cluster, run_check


def run_command(cluster: Cluster, *arguments: str, **options: Any) -> subprocess.CompletedProcess[str]:
    command = [cluster.binary, *arguments, f"--url={cluster.nodes[0].url}"]
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | options
    return subprocess.run(command, cwd=cluster.directory, text=True, **options)


def check_command(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    cluster.start_nodes(1)
    lines = '{"id":1,"symbols":[]}\n{"id":2,"symbols":[{"line":1}]}\n{"id":3,"symbols":[]}\n'
    options = [] if is_control else ["--batch-size=1"]
    run_command(cluster, "import", "rows", "-", *options, input=lines, check=True)
    rows = run_command(cluster, "export", "rows", check=True).stdout
    return None if rows.count('"[]"') == 2 else f"the empty lists differ: {rows.split()}"


run_check(check_command)
