"""Promise E30 and CHANGELOG.md: "A listing omits a name whose first write failed".

Trigger: the node is killed while the head PUT of a branch has not reached the store.
The control does the same to a first upsert.
"""

import threading
import time

from harness import Cluster, run_check
from storage_faults import COUNT_QUERY, ProxiedRequest, Response, build_upsert, start_store_proxy


def check_failed_branch_is_unlisted(cluster: Cluster, is_control: bool) -> str | None:
    swap_started, node_killed = threading.Event(), threading.Event()

    def handle_request(request: ProxiedRequest) -> Response:
        if request.method == "PUT" and request.path.endswith("/backup/head") and b"payload" in request.body:
            swap_started.set()
            node_killed.wait()
            raise ConnectionError("the request is lost")
        return request.forward_request()

    proxy_url = start_store_proxy(cluster.start_store(), handle_request)
    node = cluster.start_node(environment={"AWS_ENDPOINT_URL": proxy_url})
    node.wait_until_ready()
    assert node.send_write("repo", build_upsert(0, 10))[0] == 200
    body = build_upsert(0, 10) if is_control else {"branch_from_namespace": "repo"}
    threading.Thread(target=node.send_write, args=("backup", body)).start()
    assert swap_started.wait(10)
    time.sleep(0.05)
    node.stop_process()
    node_killed.set()
    node.start_process()
    node.wait_until_ready()
    time.sleep(10)
    status = node.send_query("backup", COUNT_QUERY)[0]
    names = [entry["id"] for entry in node.send_request("GET", "/v1/namespaces")[1]["namespaces"]]
    assert status == 404, status
    return f"the listing is {names}, but `backup` never existed and is a 404" if "backup" in names else None


run_check(check_failed_branch_is_unlisted)
