"""Queries of several namespaces and of overlays.

Each is recorded as one read of every namespace that it names, so each namespace's own check covers its version and rows.
"""

import math
import random
from collections.abc import Iterator
from typing import Any

from model import ATTRIBUTES, Json


def build_union_query(generator: random.Random, names: list[str], id_filter: list[Any]) -> tuple[str, Json, Json]:
    """Returns the path, the body and the details of a query of `names`, whose second may be the overlay of the first."""
    word = f"word{generator.randrange(3)}"
    body: Json = {
        "queries": [
            {"filters": id_filter, "top_k": 100, "exclude_attributes": ["padding", "vector"]},
            {"rank_by": ["text", "BM25", word], "top_k": 100},
            {"filters": id_filter, "aggregate_by": {"count": ["Count"], "sum": ["Sum", "stamp"]}},
        ]
    }
    # A hot namespace has more ids than an overlay may have values.
    shadow_by = generator.choice([None, "group" if names[1].startswith("hot-") else "id", "group"])
    details: Json = {"level": "strong", "word": word, "shadow_by": shadow_by}
    if generator.random() < 0.15:
        details |= {"level": "eventual", "staleness": generator.choice([1, 5, 60])}
        body["consistency"] = {"level": "eventual", "max_staleness_seconds": details["staleness"]}
    overlay = {"namespace": names[1], "shadow_by": details["shadow_by"]}
    if not details["shadow_by"]:
        return "/v2/query", body | {"namespaces": names}, details
    if len(names) == 2:
        return f"/v2/namespaces/{names[0]}/query", body | {"overlay": overlay}, details
    return "/v2/query", body | {"namespaces": [{"namespace": names[0], "overlay": overlay}, *names[2:]]}, details


def list_union_records(names: list[str], attempt: list[Any], content: Json, details: Json) -> Iterator[Json]:
    """Yields a record for each of `names`. A failure belongs to the namespace that it names, or else to the first."""
    if attempt[3] != 200:
        name = next((name for name in names if f"'{name}'" in attempt[5]), names[0])
        yield {"namespace": name, "kind": "union_query", "attempts": [attempt]} | details
        return
    listing, ranking, totals = content["results"]
    rows = {name: [[*map(row.get, ATTRIBUTES)] for row in listing["rows"] if row["$namespace"] == name] for name in names}
    for name in names:
        record = {"namespace": name, "kind": "union_query", "attempts": [attempt], "rows": rows[name]} | details
        record["version"] = content["snapshot_versions"][name]
        if name == names[0]:
            record |= {"union_rows": rows, "aggregations": totals["aggregations"]}
            record["ranking"] = [[row["$namespace"], row["id"], row["$dist"]] for row in ranking["rows"]]
            if details["shadow_by"]:
                record["shadowed_values"] = [row[ATTRIBUTES.index(details["shadow_by"])] for row in rows[names[1]]]
        yield record


def is_shadowed(record: Json, row: tuple[Any, ...]) -> bool:
    return "shadowed_values" in record and row[ATTRIBUTES.index(record["shadow_by"])] in record["shadowed_values"]


def find_union_errors(record: Json) -> Iterator[str]:
    """Compares the ranking and the aggregates of a query with the rows of all its namespaces."""
    names = list(record["union_rows"])
    rows = [(name, row) for name in names for row in record["union_rows"][name]]
    matches = [[name, row[0]] for name, row in rows if row[3] == record["word"]]
    # An overlay ties as its base does, and follows it among equal ids.
    tie_names = {name: name for name in names} | ({names[1]: names[0]} if record["shadow_by"] else {})
    matches.sort(key=lambda match: (tie_names[match[0]], match[1]))
    if [entry[:2] for entry in record["ranking"]] != matches:
        yield "the keyword ranking disagrees with the rows of its namespaces"
    score = math.log((len(rows) + 1) / (len(matches) + 0.5))
    if not all(math.isclose(entry[2], score, rel_tol=1e-3) for entry in record["ranking"]):
        yield f"a BM25 score is not {score}"
    if record["aggregations"] != {"count": len(rows), "sum": sum(row[1] for _, row in rows)}:
        yield "an aggregate disagrees with the rows of its namespaces"
