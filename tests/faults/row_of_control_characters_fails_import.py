"""Promise R13: `import` restores what `export` has written.

Trigger: six patches that each add 8 MB of control characters to one row. The control sends one.
Cause: each character takes six bytes of JSON, so the line exceeded the limit of `import`.
"""

import subprocess

from harness import Cluster, run_check


def check_restore(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    values = {f"text{index}": "\0" * 8_000_000 for index in range(1 if is_control else 6)}
    schema = {name: {"type": "string", "filterable": False} for name in values}
    assert node.send_write("source", {"upsert_rows": [{"id": 1}], "schema": schema})[0] == 200
    for name, value in values.items():
        status, body = node.send_write("source", {"patch_rows": [{"id": 1, name: value}]})
        assert status == 200, body
    for arguments in (["export", "source", "--schema-output"], ["import", "restored", "--schema-file"]):
        command = [cluster.binary, *arguments, "schema.json", "rows.jsonl", f"--url={node.url}"]
        result = subprocess.run(command, cwd=cluster.directory, capture_output=True, text=True)
        if result.returncode:
            return f"{arguments[0]} exits with {result.returncode}: {result.stderr.strip()}"
    _, body = node.send_query("restored", {"rank_by": ["id", "asc"], "top_k": 1, "include_attributes": True})
    return None if body["rows"] == [{"id": 1, **values}] else "the restored row differs"


run_check(check_restore)
