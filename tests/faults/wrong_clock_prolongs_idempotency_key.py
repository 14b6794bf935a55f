"""Promise: an Idempotency-Key ends after 10 minutes, so that its later use is a new write.

A client writes A, B and, 11 minutes later, A again with A's key. For the first two writes, the node's clock and the `Date`
that a proxy gives the store are 11 minutes behind, which stands for the time that passes.
Trigger: the store's clock leads the node's by 14 minutes at the first two writes, and is then corrected. With `--brief-step`
it is right at all three, but lags by 5 minutes for 3 s before the third. The control has no wrong clock.
With `--short-lead` it leads by 9 minutes. That is a known issue: the next process sees the same as 2 minutes after the
writes of a node that lagged by 9 minutes, when the third write is a repeat.
"""

import subprocess
import sys
import time
from email.utils import formatdate

from harness import Cluster, run_check
from setup_steps import commit_write, retry_step
from storage_faults import ProxiedRequest, Response, start_store_proxy

ELAPSED_SECONDS, LEAD_SECONDS, STEP_SECONDS = 660, 540 if "--short-lead" in sys.argv else 840, 300
CLOCK_OFFSET_SOURCE = f"""
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *value) {{
    int status = syscall(SYS_clock_gettime, clock, value);
    if (status == 0 && clock == CLOCK_REALTIME) value->tv_sec -= {ELAPSED_SECONDS};
    return status;
}}
"""


def check_key_expires(cluster: Cluster, is_control: bool) -> str | None:
    has_step = "--brief-step" in sys.argv
    store_offset_seconds = -ELAPSED_SECONDS + (0 if is_control or has_step else LEAD_SECONDS)

    def replace_date(request: ProxiedRequest) -> Response:
        status, headers, body = request.forward_request()
        headers = {name.lower(): value for name, value in headers.items()}
        return status, headers | {"date": formatdate(time.time() + store_offset_seconds, usegmt=True)}, body

    def write_commit(commit: str) -> None:
        body, headers = {"upsert_rows": [{"id": 1, "commit": commit}]}, {"Idempotency-Key": f"sync-{commit}"}
        response = node.send_write("repo", body, headers=headers)
        assert response[0] == 200, response

    def read_commit() -> str:
        status, body = node.send_query("repo", {"rank_by": ["id", "asc"], "top_k": 1, "include_attributes": True})
        assert status == 200, (status, body)
        return body["rows"][0]["commit"]

    library_path = str(cluster.directory / "clock_offset.so")
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-o", library_path, "-"]
    subprocess.run(command, input=CLOCK_OFFSET_SOURCE, text=True, check=True)
    store_url = start_store_proxy(cluster.start_store("instant"), replace_date)
    node = cluster.start_node(environment={"AWS_ENDPOINT_URL": store_url, "LD_PRELOAD": library_path})
    node.wait_until_ready()
    for commit in "AB":
        retry_step(write_commit, commit)
    node.stop_process()
    store_offset_seconds, node.environment["LD_PRELOAD"] = 0, ""
    node.start_process()
    node.wait_until_ready()
    if has_step:
        store_offset_seconds = 0 if is_control else -STEP_SECONDS
        time.sleep(3)
        commit_write(node, "other", {"upsert_rows": [{"id": 1}]})
        store_offset_seconds = 0
        time.sleep(3)
    retry_step(write_commit, "A")
    commit = retry_step(read_commit)
    return None if commit == "A" else f"the write of commit A with an expired key got a 200, but the row has {commit}"


run_check(check_key_expires)
