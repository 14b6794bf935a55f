#!/usr/bin/env python3
"""The runbook `coldtier restore NAME --from-backup`, whose deadline is 10 s plus 1 s a MB. The backup delivers 2 MB/s, so
one namespace of 73 MB needs 37 s of its 83 s. The restore requests all its parts at once, transfers more than twice its
size and fails at its deadline. The control has 8 MB/s.
"""

import time

from harness import Cluster, Server, run_check
from operator_support import wait_for_backup, write_rows


def check_restore_completes(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("brief")
    command = [
        cluster.binary,
        "simstore",
        f"--data-dir={cluster.directory}/backup",
        f"--bucket-bandwidth={8 if is_control else 2}",
    ]
    backup = Server(command, {}, "/_admin/counters", cluster.directory / "backup.log")
    cluster.servers.append(backup)
    backup.wait_until_ready()
    backup_option = f"--backup-store=s3://backup?endpoint={backup.url}"
    (node,) = cluster.start_nodes(1, [backup_option])
    for index in range(14):
        write_rows(node, "code", range(index * 1000, index * 1000 + 1000), payload_length=10_000)
    time.sleep(15)
    wait_for_backup(cluster, node)

    def count_sent_bytes() -> int:
        return backup.send_request("GET", "/_admin/counters")[1]["total"]["response_bytes"]

    started_at, initial_bytes = time.monotonic(), count_sent_bytes()
    status, body = node.send_request(
        "POST", "/v2/namespaces/new/restore_from_backup", {"source_namespace": "code"}, timeout=150
    )
    summary = (
        f"{status} {body} after {time.monotonic() - started_at:.0f} s and {(count_sent_bytes() - initial_bytes) // 10**6} MB"
    )
    print(summary)
    return None if status == 200 else summary


run_check(check_restore_completes)
