"""Promise: a hanging cache disk costs only time, and an enabled index gets built.

Trigger: writes of scratch files succeed, but their reads block. In the control, the writes block too.
"""

import storage_faults
from harness import Cluster, run_check
from storage_faults import DiskFaults, build_full_text_index, build_upsert

# A scratch write times out after 10 s.
TIMEOUT_SECONDS = 40
WRITE_DELAY_SOURCE = "static int fail_write(int fd) {\n    delay_operation(fd);"


def check_index_is_rebuilt(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    if not is_control:
        source = storage_faults.LIBRARY_SOURCE
        assert WRITE_DELAY_SOURCE in source
        storage_faults.LIBRARY_SOURCE = source.replace(WRITE_DELAY_SOURCE, "static int fail_write(int fd) {")
    disk = DiskFaults(cluster.directory)
    node = cluster.start_node(environment=disk.environment)
    node.wait_until_ready()
    write = build_upsert(0, 2400, payload_length=20_000)
    for row in write["upsert_rows"]:
        row["title"] = "word"
    assert node.send_write("a", write)[0] == 200
    disk.set_fault(disk.HANGING, "coldtier-scratch")
    status, body = build_full_text_index(node, "a", TIMEOUT_SECONDS)
    return None if status == 200 else f"{TIMEOUT_SECONDS} s after the index was enabled, its query gets {status} {body}"


run_check(check_index_is_rebuilt)
