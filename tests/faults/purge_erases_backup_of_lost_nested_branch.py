"""A copy in the backup is a complete snapshot (K5, K6), and a purge keeps what branches share (G2).

`child` is a branch of `source`, and `grandchild` one of `child`. The bucket is rolled back to before both existed.
`source` and `child` are restored from the backup, deleted and purged. That erases the segment of `grandchild` in the backup.
In the control, `grandchild` is restored before the purges.
With `--direct`, it is a branch of `source`, which holds. With `--no-restore`, the other two are deleted without a restore.
With `--no-purge`, they are only restored, without a retention of restore points, and sweeps follow; that holds.
"""

import signal
import sys
import time

from harness import Cluster, run_check
from operator_support import (
    BACKUP_OPTIONS,
    delete_object,
    list_keys,
    read_object,
    run_command,
    wait_for_backup,
    write_object,
    write_rows,
)
from tenant_support import require_success


def check_purge_keeps_branch(cluster: Cluster, is_control: bool) -> str | None:
    store = cluster.start_store("instant")
    has_purges = "--no-purge" not in sys.argv
    options = [] if has_purges else ["--garbage-grace-period=1s", "--restore-point-retention=0s", "--sweep-interval=20s"]
    (node,) = cluster.start_nodes(1, [*BACKUP_OPTIONS, "--drain-delay=0s", *options])

    def restart_node() -> None:
        node.start_process()
        node.wait_until_ready()

    def restore_namespace(name: str) -> tuple[int, str]:
        return run_command(cluster, "restore", name, "--from-backup", f"--url={node.url}")

    write_rows(node, "source", range(1))
    node.stop_process(signal.SIGTERM)
    objects = {key: read_object(store, "bucket", key) for key in list_keys(store, "bucket")}
    restart_node()
    write_rows(node, "source", range(1000), 3000)
    require_success(node.send_write("child", {"branch_from_namespace": "source"}))
    require_success(
        node.send_write("grandchild", {"branch_from_namespace": "source" if "--direct" in sys.argv else "child"})
    )
    wait_for_backup(cluster, node)
    node.stop_process(signal.SIGTERM)
    for key in set(list_keys(store, "bucket")) - set(objects):
        delete_object(store, "bucket", key)
    for key, content in objects.items():
        write_object(store, "bucket", key, content)
    restart_node()

    if is_control:
        assert restore_namespace("grandchild")[0] == 0
    for name in ("source", "child"):
        if "--no-restore" not in sys.argv:
            assert restore_namespace(name)[0] == 0
        if has_purges:
            require_success(node.send_request("DELETE", f"/v2/namespaces/{name}"))
            print(name, node.send_request("POST", f"/v2/namespaces/{name}/purge", timeout=120))
    time.sleep(0 if has_purges else 110)
    print(run_command(cluster, "verify", "--backup-store=s3://backup"))
    exit_status, output = restore_namespace("grandchild")
    return None if exit_status == 0 else f"the restore of grandchild gives {output.splitlines()[-1]!r}"


run_check(check_purge_keeps_branch)
