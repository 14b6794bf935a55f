"""Promise: under overload every query gets its own response, a 429 is complete and counted, and a wrong key is a 401.

The node refuses most of these queries before its HTTP library sees them. The control has too few connections for that.
"""

import asyncio
import collections
import hashlib
import json
import resource
import sys
import time

from harness import Cluster, run_check

CONNECTION_COUNT = 3000
EARLY_REFUSAL_COUNT_MIN = 3000
# It has the size of a vector query, and runs on the request thread.
QUERY = json.dumps({"rank_by": ["id", "asc"], "top_k": 500, "include_attributes": True}).ljust(9000)
AUTHORIZATION = {"Authorization": "Bearer right"}


async def send_queries(port: int, is_control: bool) -> collections.Counter[str]:
    outcomes: collections.Counter[str] = collections.Counter()
    deadline = time.monotonic() + (1 if is_control else 60)

    async def run_connection(index: int) -> None:
        await asyncio.sleep(index / CONNECTION_COUNT)
        (reader, writer), request_count = await asyncio.open_connection("127.0.0.1", port), 0
        while outcomes["early"] < EARLY_REFUSAL_COUNT_MIN and time.monotonic() < deadline:
            request_count += 1
            request_id, key = f"{index}-{request_count}", "wrong" if index % 10 == 9 and request_count > 1 else "right"
            head = f"POST /v2/namespaces/a/query HTTP/1.1\r\nAuthorization: Bearer {key}\r\nX-Request-Id: {request_id}"
            writer.write(f"{head}\r\nContent-Length: {len(QUERY)}\r\n\r\n{QUERY}".encode())
            status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
            status, headers = status_line.split()[1], dict(line.split(": ", 1) for line in lines)
            body = await reader.readexactly(int(headers["content-length"]))
            is_valid = status in (["401"] if key == "wrong" else ["200", "429"])
            if status == "429":
                is_valid &= json.loads(body)["code"] == "overloaded" and headers.get("retry-after") == "1"
                # Only the HTTP library adds this header.
                outcomes["early"] += "date" not in headers
            outcomes[status if is_valid and headers.get("x-request-id") == request_id else "invalid"] += 1
            if key == "wrong":
                break
        writer.close()

    await asyncio.gather(*map(run_connection, range(10 if is_control else CONNECTION_COUNT)))
    return outcomes


def check_refusals(cluster: Cluster, is_control: bool) -> str | None:
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    cluster.start_store("instant")
    key = {"name": "a", "sha256": hashlib.sha256(b"right").hexdigest(), "namespace_prefixes": [""]}
    key_path = cluster.directory / "keys.json"
    key_path.write_text(json.dumps({"keys": [key | {"permissions": ["read", "write", "admin"]}]}))
    (node,) = cluster.start_nodes(1, ["--threads=1", f"--api-keys-file={key_path}"])
    rows = [{"id": index, **{f"value{column}": index / 7 for column in range(20)}} for index in range(500)]
    assert node.send_write("a", {"upsert_rows": rows}, headers=AUTHORIZATION)[0] == 200

    outcomes = asyncio.run(send_queries(node.port, is_control))
    lines = node.send_request("GET", "/metrics", headers=AUTHORIZATION)[1].decode().splitlines()
    counts = [line for line in lines if "request_duration_seconds_count" in line and 'status="429"' in line]
    reported_count = sum(int(line.split()[-1]) for line in counts)
    summary = f"the outcomes are {dict(outcomes)}, and the node reports {reported_count} refusals"
    print(summary, file=sys.stderr)
    has_early_refusals = is_control or outcomes["early"] >= EARLY_REFUSAL_COUNT_MIN
    return None if has_early_refusals and not outcomes["invalid"] and reported_count == outcomes["429"] else summary


run_check(check_refusals)
