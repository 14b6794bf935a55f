"""Promise: a copy succeeds within 10 s plus 1 s for each MB of its source.

Trigger: 300 concurrent copies of 10 MB, on one node that receives 100 MB/s. Release 0.2.0 needs 2 s for them.
Cause: storage/cache/upload.rs `verify_pages` downloads each copy, and the deadline in engine/lifecycle/copy.rs
allows no time for the copies that are ahead of it. The control runs ten at a time.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_check
from storage_faults import build_upsert

COPY_COUNT = 300


def check_copies_succeed(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store(options=["--client-bandwidth=100"])
    (node,) = cluster.start_nodes(1)
    assert node.send_write("source", build_upsert(0, 20_000))[0] == 200
    write = {"copy_from_namespace": "source"}
    with ThreadPoolExecutor(10 if is_control else COPY_COUNT) as executor:
        responses = list(executor.map(lambda index: node.send_write(f"copy-{index}", write), range(COPY_COUNT)))
    failures = [response for response in responses if response[0] != 200]
    return f"{len(failures)} of {COPY_COUNT} copies failed: {failures[0]}" if failures else None


run_check(check_copies_succeed)
