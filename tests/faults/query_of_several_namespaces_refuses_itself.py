"""One query of many namespaces gets a 429 from an idle, warm node, on every attempt. The tasks of all its namespaces
enter one tenant's worker queue at once, and a task that waits there for 750 ms fails the query. So a query whose own work
exceeds 750 ms for each thread never succeeds, although it has 55 s. The script counts the matches of a `Regex` in 256
branches of 50,000 rows, three times after `Retry-After`. `--control` sends the same work as queries of 8 namespaces.
"""

import random
import time

from harness import Cluster, run_check

NAMESPACES = [f"repository-{index}" for index in range(256)]
ATTEMPT_COUNT = 3
QUERY = {"aggregate_by": {"row_count": ["Count"]}, "filters": ["text", "Regex", "a[b-h]+ .p"]}


def check_query(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    [node] = cluster.start_nodes(1)
    generator = random.Random(1)
    words = ["".join(generator.choices("abcdefghijklmnop", k=6)) for _ in range(3000)]
    rows = [{"id": index, "text": " ".join(generator.choices(words, k=60))} for index in range(50_000)]
    write = {"upsert_rows": rows, "schema": {"text": {"type": "string", "regex": True}}}
    assert node.send_write(NAMESPACES[0], write)[0] == 200
    for namespace in NAMESPACES[1:]:
        assert node.send_write(namespace, {"branch_from_namespace": NAMESPACES[0]})[0] == 200
    assert node.send_query(NAMESPACES[0], QUERY)[0] == 200

    batch_size = 8 if is_control else len(NAMESPACES)
    for start in range(0, len(NAMESPACES), batch_size):
        for _ in range(ATTEMPT_COUNT):
            status, response = node.send_request(
                "POST", "/v2/query", QUERY | {"namespaces": NAMESPACES[start : start + batch_size]}
            )
            if status == 200:
                break
            time.sleep(2)
        else:
            return f"{ATTEMPT_COUNT} attempts of the node's only query failed, the last with {status}: {response}"
    return None


run_check(check_query)
