"""Promise G6: `retained_object_count` counts the objects that branches still share.

Trigger: the documented restore from a branch, after which the backup is deleted. The control restores by a copy.
"""

from harness import Cluster, run_check
from storage_faults import build_upsert


def check_purge_after_restore(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store()
    (node,) = cluster.start_nodes(1)
    assert node.send_write("repo", build_upsert(0, 4000))[0] == 200
    assert node.send_write("backup", {"branch_from_namespace": "repo"})[0] == 200
    assert node.send_request("DELETE", "/v2/namespaces/repo")[0] == 200
    assert node.send_write("repo", {f"{'copy' if is_control else 'branch'}_from_namespace": "backup"})[0] == 200
    assert node.send_request("DELETE", "/v2/namespaces/backup")[0] == 200
    for name in ["backup", "repo"] * 3:
        status, body = node.send_request("POST", f"/v2/namespaces/{name}/purge")
        assert status == 200, body
    return f"the third purge of the only namespace reports {body}" if body["retained_object_count"] else None


run_check(check_purge_after_restore)
