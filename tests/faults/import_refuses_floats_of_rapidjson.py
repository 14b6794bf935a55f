"""Promise: `import` refuses only a number with more digits than a 64-bit float (docs/commands.md, import).

Trigger: the float 0.1 + 0.2 as RapidJSON 1.1.0 prints it. It has 17 digits and parses to the
float that was written, but is over one unit of its last digit away from it. The control has Python's digits of that float.
"""

import subprocess

from harness import Cluster, run_check

RAPIDJSON_LITERALS = {0.1 + 0.2: "0.30000000000000007"}


def check_import(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    assert all(float(literal) == value for value, literal in RAPIDJSON_LITERALS.items())
    literals = [repr(value) if is_control else literal for value, literal in RAPIDJSON_LITERALS.items()]
    path = cluster.directory / "rows.jsonl"
    path.write_text("".join(f'{{"id":{index},"score":{literal}}}\n' for index, literal in enumerate(literals)))
    result = subprocess.run([cluster.binary, "import", "rows", path, f"--url={node.url}"], capture_output=True, text=True)
    if result.returncode != 0:
        return result.stderr.strip()
    _, body = node.send_query("rows", {"rank_by": ["id", "asc"], "top_k": 10, "include_attributes": True})
    scores = [row["score"] for row in body["rows"]]
    return None if scores == list(RAPIDJSON_LITERALS) else f"the scores are {scores}"


run_check(check_import)
