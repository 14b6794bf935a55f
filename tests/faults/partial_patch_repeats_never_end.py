"""Promise W3: a partial patch is repeated while `rows_remaining` is true, as the 400 above the limit instructs.

Trigger: 60,000 rows match, and the patch sets no attribute of its filter. There is no fault.
The filter of the control excludes the patched rows.
"""

from harness import Cluster, run_check

ROW_COUNT, REPEAT_COUNT = 60_000, 30


def check_repeats_end(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    (node,) = cluster.start_nodes(1)
    rows = [{"id": row_id, "repo": "x", "archived": False} for row_id in range(ROW_COUNT)]
    assert node.send_write("a", {"upsert_rows": rows})[0] == 200
    unpatched = ["archived", "Eq", False]
    filters = ["And", [["repo", "Eq", "x"], unpatched]] if is_control else ["repo", "Eq", "x"]
    patch = {"patch_by_filter": {"filters": filters, "patch": {"archived": True}}, "patch_by_filter_allow_partial": True}
    for _ in range(REPEAT_COUNT):
        status, body = node.send_write("a", patch)
        assert status == 200, body
        if not body["rows_remaining"]:
            break
    row_count = node.send_query("a", {"filters": unpatched, "aggregate_by": {"n": ["Count"]}})[1]["aggregations"]["n"]
    if row_count or body["rows_remaining"]:
        return f"after {REPEAT_COUNT} repeats, rows_remaining is {body['rows_remaining']} and {row_count} rows are unpatched"
    return None


run_check(check_repeats_end)
