"""Promise: filters accept an attribute that has had only `null`.

Trigger: the namespace already has 1,024 such attributes. The write succeeds, and the filter is a 400.
Cause: `update_inference_state` records at most 1,024 names.
Control: 1,023 earlier attributes.
"""

from harness import Cluster, run_check


def check_filter_is_accepted(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    nulls = {f"attribute{index}": None for index in range(1023 if is_control else 1024)}
    for row in ({"id": 1, **nulls}, {"id": 2, "last": None}):
        assert node.send_write("a", {"upsert_rows": [row]})[0] == 200
    status, body = node.send_query("a", {"filters": ["last", "Eq", None], "top_k": 9})
    return None if status == 200 else f"expected 200, got {status}: {body}"


run_check(check_filter_is_accepted)
