"""Promise L13: `export` writes every row of a namespace.

Trigger: nine patches that each add an array of 1M strings to one row. The control sends four.
Cause: each element counts 32 bytes toward the limit of a result, and an export cannot split a row.
"""

import subprocess

from harness import Cluster, run_check


def check_export(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    (node,) = cluster.start_nodes(1)
    assert node.send_write("wide", {"upsert_rows": [{"id": 1}]})[0] == 200
    for index in range(4 if is_control else 9):
        name = f"array{index}"
        schema = {name: {"type": "[]string", "filterable": False}}
        status, body = node.send_write("wide", {"patch_rows": [{"id": 1, name: ["ab"] * 1_000_000}], "schema": schema})
        assert status == 200, body
    command = [cluster.binary, "export", f"--url={node.url}", "wide", str(cluster.directory / "wide.jsonl")]
    result = subprocess.run(command, capture_output=True, text=True)
    return f"export exits with {result.returncode}: {result.stderr.strip()}" if result.returncode else None


run_check(check_export)
