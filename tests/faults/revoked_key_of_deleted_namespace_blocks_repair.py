"""A tenant loses its key, deletes the namespace, and creates it again under a new key. The store then damages the head.
The backup has every row under the new key, but the repair and `restore --from-backup` fail, because the restore point of
the deletion has the revoked key. The control does not revoke the first key.
"""

import time

from harness import Cluster, run_check
from kms_support import MockKms, build_encryption
from operator_support import BACKUP_OPTIONS, get_head_key, run_command, wait_for_backup, write_object, write_rows
from tenant_support import read_ids, require_success, start_nodes


def check_repair(cluster: Cluster, is_control: bool) -> str | None:
    kms = MockKms()
    store = cluster.start_store("instant")
    (node,) = start_nodes(cluster, 1, [*kms.options, *BACKUP_OPTIONS, "--encryption-key-lifetime=2s"])
    write_rows(node, "code", range(10), encryption=build_encryption("first"))
    kms.modes["first"] = "" if is_control else "disabled"
    time.sleep(3)
    require_success(node.send_request("DELETE", "/v2/namespaces/code"))
    write_rows(node, "code", range(100, 200), encryption=build_encryption("second"))
    wait_for_backup(cluster, node)
    write_object(store, "bucket", get_head_key(store, "bucket", "code"), b"damaged")
    node.send_request("POST", "/admin/drop-caches")
    url = f"--url={node.url}"
    repair = run_command(cluster, "verify", "--store=s3://bucket", "--backup-store=s3://backup", "--repair", url)
    restore = run_command(cluster, "restore", "code", "--from-backup", url) if repair[0] else None
    status, ids, _ = read_ids(node, "code")
    return None if ids == list(range(100, 200)) else f"{repair=}; {restore=}; a query gets {status} {ids}"


run_check(check_repair)
