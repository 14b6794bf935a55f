"""Promise: every response states its snapshot version, in its body or in a header.

Trigger: the schema, purge and recall routes. The control uses the query and metadata routes.
"""

import http.client
import json
import re

from harness import Cluster, run_check

QUERY = {"rank_by": ["id", "asc"], "top_k": 1}
CONTROL_REQUESTS = [("POST", "/v2/namespaces/a/query", QUERY), ("GET", "/v2/namespaces/a/metadata", None)]
REQUESTS = [
    ("GET", "/v1/namespaces/a/schema", None),
    ("POST", "/v1/namespaces/a/schema", {"path": "string"}),
    ("POST", "/v1/namespaces/a/_debug/recall", {"num": 1}),
    ("POST", "/v2/namespaces/a/explain_query", QUERY),
    ("POST", "/v2/namespaces/a/purge", None),
]


def check_versions_are_stated(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    write = {"upsert_rows": [{"id": 1, "vector": [1, 0]}], "distance_metric": "cosine_distance"}
    assert node.send_write("a", write)[0] == 200
    missing = []
    for method, path, body in CONTROL_REQUESTS if is_control else REQUESTS:
        connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=30)
        connection.request(method, path, json.dumps(body) if body else None)
        response = connection.getresponse()
        text = f"{response.headers}{response.read().decode()}"
        assert response.status == 200, text
        if not re.search("snapshot[-_]version", text, re.IGNORECASE):
            missing.append(f"{method} {path}")
    return f"no snapshot version in the responses of {missing}" if missing else None


run_check(check_versions_are_stated)
