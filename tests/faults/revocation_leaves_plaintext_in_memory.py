#!/usr/bin/env python3
"""After the revocation of a key, the node's memory has no row of its namespace.

The script searches the writable memory of its own node for a value. Trigger: the node has received that value.
The control writes another one.
"""

import os
import time
from pathlib import Path

from harness import Cluster, run_check, wait_until
from kms_support import MockKms, build_encryption
from tenant_support import require_success

LIFETIME_SECONDS, CHUNK_BYTES = 1, 16 << 20
QUERY = {"rank_by": ["id", "asc"], "top_k": 1000, "include_attributes": True}


def count_occurrences(process_id: int, value: bytes) -> int:
    count = 0
    with open(f"/proc/{process_id}/mem", "rb", buffering=0) as memory:
        for line in Path(f"/proc/{process_id}/maps").read_text().splitlines():
            addresses, permissions = line.split()[:2]
            start, end = (int(address, 16) for address in addresses.split("-"))
            for offset in range(start, end, CHUNK_BYTES) if permissions == "rw-p" else ():
                count += os.pread(memory.fileno(), min(CHUNK_BYTES, end - offset), offset).count(value)
    return count


def check_memory(cluster: Cluster, is_control: bool) -> str | None:
    kms, secret = MockKms(), os.urandom(16).hex()
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, [*kms.options, f"--encryption-key-lifetime={LIFETIME_SECONDS}s"])
    rows = [{"id": index, "text": "public" if is_control else secret} for index in range(1000)]
    require_success(node.send_write("code", {"upsert_rows": rows, "encryption": build_encryption("a")}))
    require_success(node.send_query("code", QUERY))
    kms.modes["a"] = "disabled"
    assert wait_until(lambda: node.send_query("code", QUERY)[0] == 403, 30)
    time.sleep(3 * LIFETIME_SECONDS)
    count = count_occurrences(node.process.pid, secret.encode())
    return f"the node's memory has the value {count} times" if count else None


run_check(check_memory)
