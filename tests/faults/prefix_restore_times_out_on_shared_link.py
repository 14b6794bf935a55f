#!/usr/bin/env python3
"""The runbook `coldtier restore --prefix P --from-backup`. The backup delivers 8 MB/s, eight times the rate that a
restore's deadline assumes (10 s plus 1 s a MB). The command runs 32 restores at once, and the nodes queue none, so they
share the link, reach their deadlines together and discard what they have copied. The retries do the same. The control
restores the same namespaces one after another.
"""

import subprocess
import time

from harness import Cluster, Server, run_check
from operator_support import run_command, wait_for_backup, write_rows

NAMESPACE_COUNT = 32


def check_prefix_restore_completes(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("brief")
    command = [cluster.binary, "simstore", f"--data-dir={cluster.directory}/backup", "--bucket-bandwidth=8"]
    backup = Server(command, {}, "/_admin/counters", cluster.directory / "backup.log")
    cluster.servers.append(backup)
    backup.wait_until_ready()
    (node,) = cluster.start_nodes(1, [f"--backup-store=s3://backup?endpoint={backup.url}"])
    names = [f"acme-{index}" for index in range(NAMESPACE_COUNT)]
    for name in names:
        write_rows(node, name, range(2000), payload_length=10_000)
    wait_for_backup(cluster, node)

    started_at = time.monotonic()
    targets = [[name, f"--into=new-{name}"] for name in names] if is_control else [["--prefix=acme-", "--into=new-acme-"]]
    try:
        for target in targets:
            output = run_command(cluster, "restore", *target, "--from-backup", f"--url={node.url}", timeout_seconds=200)[1]
        print(output[-1500:])
    except subprocess.TimeoutExpired:
        print("the command is stopped after 200 s")
    restored_count = len(node.send_request("GET", "/v1/namespaces?prefix=new-")[1]["namespaces"])
    summary = f"{restored_count} of {NAMESPACE_COUNT} namespaces are restored after {time.monotonic() - started_at:.0f} s"
    print(summary)
    return None if restored_count == NAMESPACE_COUNT else summary


run_check(check_prefix_restore_completes)
