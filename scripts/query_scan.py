"""Checks a query's response against a linear scan of the rows.

Filters, orderings, aggregates and returned attributes are recomputed. Of a ranking by score or
distance, the rows must match the filter, and all nodes must agree unless it is approximate.
"""

import fnmatch
import functools
import itertools
import math
import operator
import re
from collections import defaultdict
from collections.abc import Callable
from typing import Any

Json = dict[str, Any]

COMPARISONS = {"Lt": operator.lt, "Lte": operator.le, "Gt": operator.gt, "Gte": operator.ge}
PART = re.compile(r"\w+")
PART_BOUNDARY = re.compile(r"_|(?<![A-Z])(?=[A-Z])|(?=[A-Z][a-z])")


@functools.cache
def tokenize_code(text: str) -> str:
    """Returns the parts into which the `code` tokenizer splits identifiers, each between spaces."""
    return f" {' '.join(PART.findall(PART_BOUNDARY.sub(' ', text))).lower()} "


def compile_predicate(name: str, operand: Any, options: Json) -> Callable[[Any], Any]:
    if name.startswith("Not"):
        positive = compile_predicate(name.removeprefix("Not"), operand, options)
        return lambda value: not positive(value)
    if name in COMPARISONS:
        return lambda value: "Lt" in name if value is None else COMPARISONS[name](value, operand)
    if name.startswith("Any"):
        return lambda array: any(COMPARISONS[name[3:]](value, operand) for value in array)
    if name.endswith("Glob"):
        source = fnmatch.translate(operand.replace("**/", "*"))
        return re.compile(source, re.IGNORECASE if name == "IGlob" else 0).match
    if name == "Regex":
        return functools.cache(re.compile(operand).search)
    if name in ("ContainsAllTokens", "ContainsAnyToken"):
        tokens = [f" {token} " for token in tokenize_code(operand).split()]
        if options.get("last_as_prefix"):
            tokens[-1] = tokens[-1].rstrip()
        combine = all if name == "ContainsAllTokens" else any
        return lambda text: combine(token in tokenize_code(text) for token in tokens)
    return {
        "Eq": lambda value: value == operand,
        "In": lambda value: value in operand,
        "Contains": lambda array: operand in array,
        "ContainsAny": lambda array: any(value in operand for value in array),
        "ContainsTokenSequence": lambda text: tokenize_code(operand) in tokenize_code(text),
    }[name]


def compile_filter(expression: list[Any]) -> Callable[[Json], Any]:
    match expression:
        case ["And" | "Or" as name, expressions]:
            operands, combine = (
                list(map(compile_filter, expressions)),
                all if name == "And" else any,
            )
            return lambda row: combine(operand(row) for operand in operands)
        case ["Not", negated]:
            positive = compile_filter(negated)
            return lambda row: not positive(row)
    attribute, name, operand, *options = expression
    predicate = compile_predicate(name, operand, options[0] if options else {})
    return lambda row: predicate(row[attribute])


def compute_groups(query: Json, matches: list[Json]) -> list[Json]:
    groups: dict[tuple[Any, ...], list[Json]] = defaultdict(list)
    keys = query.get("group_by", [])
    if not keys:
        groups[()] = []
    for row in matches:
        parts = [[row[k]] if isinstance(k, str) else row[next(iter(k.values()))[1]] for k in keys]
        for values in itertools.product(*parts):
            groups[tuple(map(get_sort_key, values))].append(row)
    return [
        {
            label: math.fsum(row[attributes[0]] if attributes else 1 for row in groups[key])
            for label, (_, *attributes) in query["aggregate_by"].items()
        }
        for key in sorted(groups)[: query.get("top_k")]
    ]


def get_sort_key(value: Any) -> tuple[bool, Any]:
    return value is not None, value


def check_responses(rows: list[Json], query: Json, responses: list[Json]) -> None:
    """Raises AssertionError unless each of `responses` answers `query` on `rows`."""
    is_match = compile_filter(query.get("filters", ["And", []]))
    matches = sorted(filter(is_match, rows), key=operator.itemgetter("id"))
    if "aggregate_by" in query:
        expected_groups = compute_groups(query, matches)
        for response in responses:
            groups = response.get("aggregation_groups") or [response["aggregations"]]
            for group, expected in zip(groups, expected_groups, strict=True):
                assert all(math.isclose(group[k], expected[k]) for k in expected), (
                    query,
                    group,
                    expected,
                )
        return
    rank_by = query["rank_by"]
    sort_keys = rank_by if isinstance(rank_by[0], list) else [rank_by]
    is_ordering = sort_keys[0][1] in ("asc", "desc")
    for name, direction in reversed(sort_keys if is_ordering else []):
        matches.sort(key=lambda row: get_sort_key(row[name]), reverse=direction == "desc")
    matches_by_id = {row["id"]: row for row in matches}
    first_rows = matches[: query["top_k"]] if is_ordering else responses[0]["rows"]
    for response in responses:
        for row in response["rows"]:
            stored = matches_by_id[row["id"]]
            assert all(row[name] == stored[name] for name in query["include_attributes"]), query
        if rank_by[1] != "ANN":
            assert [row["id"] for row in response["rows"]] == [r["id"] for r in first_rows], query
