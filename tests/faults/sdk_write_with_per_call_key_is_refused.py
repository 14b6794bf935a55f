"""A write of the Python SDK fails if its API key is in the call's `extra_headers`, as in a backend that shares one client
between tenants, although its queries succeed. The SDK polls a 202 with the client's own headers only, and the node checks
the poll's key for the namespace. The control stays on format version 3, which has no 202.
"""

import hashlib
import json

import turbopuffer

from harness import Cluster, run_check

PREFIXES_BY_KEY = {"default-key": "shared-", "tenant-key": "acme-"}


def check_write(cluster: Cluster, is_control: bool) -> str | None:
    keys = [
        {
            "name": key,
            "sha256": hashlib.sha256(key.encode()).hexdigest(),
            "namespace_prefixes": [prefix],
            "permissions": ["read", "write"],
        }
        for key, prefix in PREFIXES_BY_KEY.items()
    ]
    (cluster.directory / "keys.json").write_text(json.dumps({"keys": keys}))
    cluster.start_store("instant")
    options = [f"--api-keys-file={cluster.directory}/keys.json", f"--max-format-version={3 if is_control else 4}"]
    (node,) = cluster.start_nodes(1, options)
    headers = {"Authorization": "Bearer tenant-key"}
    assert node.send_write("acme-code", {"upsert_rows": [{"id": 1}]}, headers=headers)[0] == 200
    namespace = turbopuffer.Turbopuffer(api_key="default-key", base_url=node.url).namespace("acme-code")
    namespace.query(rank_by=("id", "asc"), top_k=1, extra_headers=headers)
    try:
        namespace.write(upsert_rows=[{"id": 2}], extra_headers=headers)
    except turbopuffer.APIStatusError as error:
        return f"the query succeeded, but the write with the same key got: {error}"
    return None


run_check(check_write)
