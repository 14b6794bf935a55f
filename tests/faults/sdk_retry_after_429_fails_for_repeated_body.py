#!/usr/bin/env python3
"""An SDK write fails for good after a mere 429, if an earlier call had the same body. A client sets a row to "busy",
"idle" and "busy" again. Its key's rate limit refuses the first attempt of the third call, so the SDK retries. The SDK
confirms its writes, so no attempt without a poll can have applied. Yet the fingerprint of the first call makes the retry
ambiguous, and it gets `unknown_outcome` with `x-should-retry: false`. In the control, the third body is new.
`--format-4` holds the format version of release 0.4.0.
"""

import hashlib
import json
import sys
import time
from typing import Any, cast

import turbopuffer

from harness import Cluster, run_check

API_KEY = "tenant"


def check_retry(cluster: Cluster, is_control: bool) -> str | None:
    key = {"name": API_KEY, "sha256": hashlib.sha256(API_KEY.encode()).hexdigest(), "namespace_prefixes": [""]}
    key_settings = key | {"permissions": ["read", "write"], "requests_per_second_per_node": 1}
    (key_path := cluster.directory / "keys.json").write_text(json.dumps({"keys": [key_settings]}))
    cluster.start_store()
    options = ["--max-format-version=4"] * ("--format-4" in sys.argv)
    (node,) = cluster.start_nodes(1, [f"--api-keys-file={key_path}", *options])
    namespace = turbopuffer.Turbopuffer(base_url=node.url, api_key=API_KEY).namespace("jobs")
    for state in ("busy", "idle"):
        namespace.write(upsert_rows=[cast(Any, {"id": 1, "state": state})])
        time.sleep(1.5)
    headers = {"Authorization": f"Bearer {API_KEY}"}
    statuses = [node.send_request("GET", "/v2/namespaces/jobs/metadata", headers=headers)[0] for _ in range(5)]
    assert statuses[-1] == 429, f"the rate limit was not reached: {statuses}"
    try:
        namespace.write(upsert_rows=[cast(Any, {"id": 1, "state": "done" if is_control else "busy"})])
    except turbopuffer.APIStatusError as error:
        return f"a write whose only earlier attempt got a 429 failed: {error}"
    return None


if __name__ == "__main__":
    run_check(check_retry)
