"""The usage namespace reaches the backup before a new namespace does. After the promotion, its row counts the bytes of
a namespace that does not exist. No read, deletion, purge or sweep corrects it, so the quota refuses the lost write that
the runbook tells the client to send again. The control loses the store before the usage is reported.
"""

import random
import time
from typing import Any

from harness import Cluster, run_check, wait_until
from operator_support import promote_backup, run_command
from tenant_support import BACKUP_OPTIONS, build_headers, require_success, start_nodes, write_key_file

HEADERS = build_headers("acme")
WRITE = {
    "upsert_rows": [{"id": index, "payload": random.randbytes(500).hex()} for index in range(6000)],
    "schema": {"payload": {"type": "string", "filterable": False}},
}


def check_usage(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    key_option = write_key_file(cluster, {"acme": {"max_stored_bytes": 8_000_000}})
    options = [key_option, "--usage-namespace=usage"]
    (node,) = start_nodes(cluster, 1, [*options, *BACKUP_OPTIONS, f"--usage-interval={'1h' if is_control else '1s'}"])
    require_success(node.send_write("acme-small", {"upsert_rows": [{"id": 1}]}, headers=HEADERS))
    assert run_command(cluster, "backup", f"--url={node.url}", "--api-key=operator")[0] == 0
    # The copy of a large namespace takes longer than that of the usage namespace.
    cluster.set_faults(
        [{"kind": {"type": "late_write", "delay_ms": 600_000}, "bucket": "backup", "key_contains": "acme-large"}]
    )
    require_success(node.send_write("acme-large", WRITE, headers=HEADERS))
    time.sleep(6)
    node.stop_process()
    cluster.set_faults([])
    promote_backup(cluster)

    (node,) = start_nodes(cluster, 1, [*options, "--store=s3://backup", "--usage-interval=1s", "--sweep-interval=20s"])

    def get_usage() -> Any:
        return require_success(node.send_request("GET", "/v1/usage", headers=HEADERS))

    assert node.send_query("acme-large", {"rank_by": ["id", "asc"], "top_k": 1}, headers=HEADERS)[0] == 404
    assert node.send_request("DELETE", "/v2/namespaces/acme-large", headers=HEADERS)[0] == 404
    wait_until(lambda: get_usage()["row_count"] == 1, 60)
    usage = get_usage()
    status, body = node.send_write("acme-large", WRITE, headers=HEADERS)
    if usage["row_count"] > 1 or status != 200:
        return f"after three sweeps, the tenant has one row and the usage {usage}; the repeated write gets {status} {body}"
    return None


run_check(check_usage)
