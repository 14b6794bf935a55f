#!/usr/bin/env python3
"""Promise: `write` does not imply `read`, and the response to such a key does not depend on its filters.

Trigger: three refused writes, none of which changes a row or commits.
- The 400 of a `patch_by_filter` above its limit has the exact count of matches, so bisection reads any value.
- The 400 of an integer attribute that cannot widen has a stored value and its id.
- The 400 of a dropped vector column has a stored id.
Control: the same filters and schema changes in writes that are not refused for their rows.
"""

import re

from harness import Cluster, run_check
from tenant_support import build_headers, require_success, write_key_file

NAMESPACE, ROW_ID, SALARY, ACCOUNT_NUMBER = "ingest-a", "alice@example.com", 83_417, 2**53 + 12_345


def check_error_messages(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, [write_key_file(cluster, {"ingest": {"permissions": ["write"]}})])
    shared_values = {"is_active": True, "vector": [1, 0]} | ({"new_vector": [0, 1]} if is_control else {})
    rows = [{"id": ROW_ID, "salary": SALARY, "account": 1 if is_control else ACCOUNT_NUMBER, **shared_values}]
    rows += [{"id": f"user-{index}", **shared_values} for index in range(100 if is_control else 60_000)]
    schema = {"new_vector": {"type": "[2]f32", "ann": True}}
    write = {"upsert_rows": rows, "schema": schema, "distance_metric": "cosine_distance"}
    require_success(node.send_write(NAMESPACE, write, headers=build_headers("operator")))

    def get_error(write: object) -> str:
        status, body = node.send_write(NAMESPACE, write, headers=build_headers("ingest"))
        assert status in (200, 400, 403), (status, body)
        return str(body.get("error", ""))

    def list_error_numbers(salary_min: int) -> list[str]:
        filters = ["Or", [["id", "NotEq", ROW_ID], ["salary", "Gte", salary_min]]]
        return re.findall(r"\d+", get_error({"patch_by_filter": {"filters": filters, "patch": {"is_active": True}}}))

    lower_bound, upper_bound, matching_numbers = 0, 1 << 20, list_error_numbers(0)
    while upper_bound - lower_bound > 1:
        middle = (lower_bound + upper_bound) // 2
        is_match = list_error_numbers(middle) == matching_numbers
        lower_bound, upper_bound = (middle, upper_bound) if is_match else (lower_bound, middle)
    leaks = [f"the salary {SALARY} from the counts of matches"] if lower_bound == SALARY else []
    for refused_write in (
        {"upsert_rows": [{"id": "own", "account": 0.5, **shared_values}]},
        {"schema": {"vector": {"drop": True}}},
    ):
        error = get_error(refused_write)
        if any(stored in error for stored in (ROW_ID, "user-", str(ACCOUNT_NUMBER))):
            leaks.append(repr(error))
    return f"a key without read got {'; '.join(leaks)}" if leaks else None


run_check(check_error_messages)
