#!/usr/bin/env python3
"""The rollback of one bucket of several takes no row of a branch in another.

Trigger: the source's bucket returns to its state before the branch. The source is then deleted and purged.
The control rolls nothing back.
"""

import time

from harness import Cluster, run_check
from operator_support import list_keys, read_object, write_object, write_rows

BUCKETS = ["data0", "data1"]
ROW_COUNT = 3000


def check_branch_keeps_rows(cluster: Cluster, is_control: bool) -> str | None:
    store = cluster.start_store("instant")
    options = ["--store=" + ",".join(f"s3://{bucket}" for bucket in BUCKETS)]
    (node,) = cluster.start_nodes(1, options)

    def create_namespace(name: str) -> str:
        """Returns the bucket of its head."""
        write_rows(node, name, range(1))
        return next(bucket for bucket in BUCKETS if list_keys(store, bucket, f"/{name}/head"))

    bucket = create_namespace("source")
    branch = next(name for name in (f"branch-{index}" for index in range(100)) if create_namespace(name) != bucket)
    write_rows(node, "source", range(ROW_COUNT), payload_length=1000)
    assert list_keys(store, bucket, "/source/0-"), "the source has no segment object"
    node.stop_process()
    earlier_objects = {key: read_object(store, bucket, key) for key in list_keys(store, bucket)}
    (node,) = cluster.start_nodes(1, options)
    status, body = node.send_write(branch, {"branch_from_namespace": {"source_namespace": "source", "replace": True}})
    assert status == 200, body
    time.sleep(1)
    node.stop_process()

    if not is_control:
        for key in list_keys(store, bucket):
            assert store.send_request("DELETE", f"/{bucket}/{key}")[0] == 204
        for key, content in earlier_objects.items():
            write_object(store, bucket, key, content)
    (node,) = cluster.start_nodes(1, options)
    assert node.send_request("DELETE", "/v2/namespaces/source")[0] == 200
    status, body = node.send_request("POST", "/v2/namespaces/source/purge", timeout=120)
    assert status == 200, body
    assert node.send_request("POST", "/admin/drop-caches")[0] == 200
    status, body = node.send_query(branch, {"rank_by": ["id", "asc"], "top_k": ROW_COUNT, "include_attributes": True})
    return None if status == 200 and len(body["rows"]) == ROW_COUNT else f"the branch gives {status}: {str(body)[:200]}"


run_check(check_branch_keeps_rows)
