"""An overlay that is declared with exactly the schema that its base reports cannot be queried with BM25. The base is
created under `--max-format-version 3`, the documented first step of an upgrade, which leaves it with the same full-text
options as every index of release 0.3.0. After the switch to version 4, the overlay gets `unicode_normalization` by
default. The schema routes omit that option, so both schemas read the same, and the 400 does not name it. --control
creates the base after the switch.
"""

import signal

from harness import Cluster, run_check, wait_until

SCHEMA = {"path": "string", "text": {"type": "string", "full_text_search": {"tokenizer": "code"}}}
QUERY = {"rank_by": ["text", "BM25", "user"], "top_k": 10, "overlay": {"namespace": "edits", "shadow_by": "path"}}


def check_overlay_schema(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    [node] = cluster.start_nodes(1, ["--max-format-version=3"])
    base_write = {"schema": SCHEMA, "upsert_rows": [{"id": 1, "path": "a.py", "text": "def get_user()"}]}
    if not is_control:
        assert node.send_write("main", base_write)[0] == 200
    node.stop_process(signal.SIGTERM)
    node.command.remove("--max-format-version=3")
    node.start_process()
    node.wait_until_ready()
    assert wait_until(lambda: node.send_request("GET", "/admin/status")[1]["node"]["format_version"] >= 4)
    if is_control:
        assert node.send_write("main", base_write)[0] == 200

    base_schema = node.send_request("GET", "/v1/namespaces/main/schema")[1]
    edit = {"id": 1, "path": "a.py", "text": "def find_user()"}
    assert node.send_write("edits", {"schema": base_schema, "upsert_rows": [edit]})[0] == 200
    assert node.send_request("GET", "/v1/namespaces/edits/schema")[1] == base_schema
    status, response = node.send_query("main", QUERY)
    if status != 200:
        return f"both namespaces report the same schema, but the overlay query got {status}: {response['error']}"
    return None


if __name__ == "__main__":
    run_check(check_overlay_schema)
