"""Promise: after the code `unavailable`, the write is never applied.

Trigger: a swap applies, but the node receives a 403, as after a proxy's repeat with expired credentials. The control
refuses the swap without applying it. With --purge, the store refuses the head of a first write, and a purge must erase
its uploaded rows. That control commits the write and deletes the namespace.
"""

import re
import sys
import threading

from harness import Cluster, run_check
from storage_faults import COUNT_QUERY, ProxiedRequest, Response, build_error_response, build_upsert, start_store_proxy


def check_refused_swap(cluster: Cluster, is_control: bool) -> str | None:
    is_purge, is_armed = "--purge" in sys.argv, threading.Event()

    def handle_request(request: ProxiedRequest) -> Response:
        if not (is_armed.is_set() and request.method == "PUT" and request.path.endswith("/a/head")):
            return request.forward_request()
        if not is_control and not is_purge:
            request.forward_request()
        return build_error_response(403, "ExpiredToken")

    store = cluster.start_store()
    node = cluster.start_node(environment={"AWS_ENDPOINT_URL": start_store_proxy(store, handle_request)})
    node.wait_until_ready()
    if is_purge:
        if not is_control:
            is_armed.set()
        assert (node.send_write("a", build_upsert(0, 3000))[0] == 200) == is_control
        is_armed.clear()
        if is_control:
            node.send_request("DELETE", "/v2/namespaces/a")
        status = node.send_request("POST", "/v2/namespaces/a/purge")[0]
        keys = re.findall(r"<Key>(\w+/a/\d+-\w+)<", store.send_request("GET", "/bucket?list-type=2")[1].decode())
        return f"the purge returned {status}, and segments remain: {keys}" if keys else None
    assert node.send_write("a", build_upsert(0, 1))[0] == 200
    is_armed.set()
    status, body = node.send_write("a", build_upsert(1, 1))
    is_armed.clear()
    earlier_count = node.send_query("a", COUNT_QUERY)[1]["aggregations"]["row_count"]
    assert node.send_write("a", build_upsert(0, 1))[0] == 200
    later_count = node.send_query("a", COUNT_QUERY)[1]["aggregations"]["row_count"]
    if status != 200 and body["code"] != "unknown_outcome" and later_count == 2:
        return f"the write got {body['code']}, and strong queries counted {earlier_count} and then {later_count} rows"
    return None


run_check(check_refused_swap)
