"""Promise: a hot keyword query on 50,000 rows takes milliseconds.

Trigger: with `code` and `remove_stopwords`, the filter `$this`, which no row matches.
Cause: the index has no token for the part `this`, so the query tokenizes every row.
Control: `$item`.
"""

from harness import Cluster, run_check


def check_filter_uses_index(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    options = {"tokenizer": "code", "remove_stopwords": True, "stemming": True}
    schema = {"text": {"type": "string", "full_text_search": options}}
    columns = {"id": list(range(50_000)), "text": ["café.get_user_name(value) " * 40] * 50_000}
    assert node.send_write("a", {"schema": schema, "upsert_columns": columns})[0] == 200
    query = {"filters": ["text", "ContainsAllTokens", "$item" if is_control else "$this"], "top_k": 10}
    milliseconds = min(node.send_query("a", query)[1]["performance"]["server_total_ms"] for _ in range(4))
    return None if milliseconds <= 100 else f"the fastest query took {milliseconds} ms, expected at most 100 ms"


run_check(check_filter_uses_index)
