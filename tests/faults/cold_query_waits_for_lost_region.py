"""On a promoted backup, each call of KMS waits 500 ms for the lost region before it asks the local replica, even if that
region fails at once and has failed every earlier call. So every cold query exceeds 600 ms. The control loses no region.
"""

import time

from harness import Cluster, run_check
from kms_support import MockKms, build_encryption
from operator_support import BACKUP_OPTIONS, promote_backup, wait_for_backup, write_rows
from tenant_support import require_success, start_nodes

NAMESPACE_COUNT = 10


def check_latency(cluster: Cluster, is_control: bool) -> str | None:
    kms = MockKms()
    cluster.start_store("brief")
    (node,) = start_nodes(cluster, 1, [*kms.options, *BACKUP_OPTIONS])
    for index in range(NAMESPACE_COUNT):
        write_rows(node, f"code-{index}", range(3000), 400, encryption=build_encryption("mrk-1"))
    wait_for_backup(cluster, node)
    node.stop_process()
    promote_backup(cluster)
    kms.modes["us-east-1"] = "" if is_control else "error"
    node = cluster.start_node([*kms.options, "--store=s3://backup"], environment={"AWS_REGION": "us-west-2"})
    node.wait_until_ready()
    durations = []
    for index in range(NAMESPACE_COUNT):
        started_at = time.monotonic()
        require_success(node.send_query(f"code-{index}", {"rank_by": ["id", "asc"], "top_k": 2, "include_attributes": True}))
        durations.append(time.monotonic() - started_at)
    return f"the fastest cold query took {min(durations):.3f} s" if min(durations) > 0.6 else None


run_check(check_latency)
