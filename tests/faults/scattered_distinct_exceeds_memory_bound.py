"""One `Distinct` query with a result of 7 MB takes its coordinator far beyond the memory bound.

Each of 20 full segments has the same 1,000,000 integers. The coordinator keeps the decoded outputs of all units until it
merges them, and reserves twice their encoded size, while a decoded key takes about five times that size. The control has
the same rows and values, each value in one segment.
"""

from pathlib import Path

from harness import Cluster, Server, run_check, wait_until
from memory_guard import PROMISED_MIB, MemoryGuard, get_memory_mib

SEGMENT_COUNT = 20
SEGMENT_ROW_COUNT = 1_000_000
VALUE_COUNT = 1_000_000


def write_until_accepted(node: Server, body: object) -> None:
    assert wait_until(lambda: node.send_write("events", body)[0] == 200, 60), "an upsert failed for 60 s"


def load_rows(node: Server, is_control: bool) -> None:
    for segment_index in range(SEGMENT_COUNT):
        ids = range(segment_index * SEGMENT_ROW_COUNT, (segment_index + 1) * SEGMENT_ROW_COUNT)
        users = [row_id // SEGMENT_COUNT if is_control else row_id % VALUE_COUNT for row_id in ids]
        body = {"upsert_columns": {"id": list(ids), "user": users}}
        write_until_accepted(node, body)


def check_memory(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    nodes = cluster.start_nodes(3)
    MemoryGuard(cluster)
    load_rows(nodes[0], is_control)
    # Restarted processes have none of the load's memory.
    for node in nodes:
        node.stop_process()
        node.start_process()
    for node in nodes:
        node.wait_until_ready()
        Path(f"/proc/{node.process.pid}/clear_refs").write_text("5")
    for _ in range(10):
        status, body = nodes[0].send_query("events", {"aggregate_by": {"users": ["Distinct", "user"]}})
        if status not in (429, 503):
            break
    assert status == 200 and body["aggregations"]["users"] == list(range(VALUE_COUNT)), (status, str(body)[:300])
    peak_mib = max(get_memory_mib(node, "VmHWM") for node in nodes)
    print(f"peak resident memory: {peak_mib} MiB")
    return (
        f"one query took a node to {peak_mib} MiB, expected at most {PROMISED_MIB} MiB" if peak_mib > PROMISED_MIB else None
    )


if __name__ == "__main__":
    run_check(check_memory)
