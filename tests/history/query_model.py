"""Random rows and queries, and a brute-force evaluation of each query by the rules of docs/api.md."""

import itertools
import math
import random
import re
from collections import Counter
from collections.abc import Iterator
from typing import Any, NamedTuple

Json = dict[str, Any]

SCHEMA: Json = {
    "id": "uint",
    "stamp": "uint",
    "path": "string",
    "teams": "[]string",
    "size": "int",
    "edited_at": "datetime",
    "is_deleted": "bool",
    "symbol": {"type": "string", "fuzzy": True},
    "text": {"type": "string", "regex": True, "full_text_search": {"tokenizer": "whitespace"}},
    "vector": {"type": "[8]f32", "ann": True},
}
WORDS = [f"w{index}x" for index in range(400)]
WORD_WEIGHTS = list(itertools.accumulate(1 / (index + 1) for index in range(len(WORDS))))
# The long paths differ only after the prefix that a sort key holds.
PATHS = [f"src/{'long/' * 60 * (index % 7 == 0)}{index}.rs" for index in range(80)]
SYMBOLS = ["".join(parts) for parts in itertools.product(["parse", "Write", "été"], ["Request", "Response"], ["", "Body"])]
EDIT_DISTANCES = [{"min_query_chars": 3 * (distance + 1), "distance": distance} for distance in range(3)]
PATTERNS = [r"w1\dx", r"(?m)^w0x w1x", r"(?m)w2\dx$", r"w3x w\d+x w0x", r"w39\dx|w7x"]
TOKEN_FILTERS: list[list[Any]] = [
    ["teams", "ContainsAny", ["a"]],
    ["teams", "NotContains", "b"],
    ["size", "Gt", 0],
    ["id", "Gte", 50],
]


class Entry(NamedTuple):
    """A visible row. `tie_key` orders equal scores."""

    tie_key: tuple[str, int, bool]
    namespace: str
    row: Json


def sample_words(generator: random.Random, word_count: int) -> list[str]:
    return generator.choices(WORDS, cum_weights=WORD_WEIGHTS, k=word_count)


def sample_vector(generator: random.Random) -> list[float]:
    return [generator.randrange(-64, 64) / 8 for _ in range(8)]


def generate_row(generator: random.Random, row_id: int, stamp: int) -> Json:
    lines = [" ".join(sample_words(generator, generator.randint(1, 9))) for _ in range(generator.randint(1, 4))]
    optional_values = {
        "path": generator.choice(PATHS),
        "teams": generator.sample("abcd", generator.randrange(3)),
        "size": generator.randrange(-50, 200),
        "edited_at": 1_700_000_000_000 + generator.randrange(400_000_000),
        "is_deleted": generator.random() < 0.2,
        "symbol": generator.choice(SYMBOLS),
        "text": "\n".join(lines),
    }
    row = {"id": row_id, "stamp": stamp, "vector": sample_vector(generator)}
    return row | {name: value for name, value in optional_values.items() if generator.random() < 0.93}


def generate_filter(generator: random.Random, depth: int = 0) -> list[Any]:
    match generator.randrange(8 if depth == 2 else 11):
        case 0:
            return ["size", generator.choice(["Lt", "Gte", "NotEq"]), generator.randrange(-50, 200)]
        case 1:
            return ["path", "In", [*generator.sample(PATHS, 9), *[None] * generator.randrange(2)]]
        case 2:
            return ["teams", "ContainsAny", generator.sample("abcd", 2)]
        case 3:
            return ["id", generator.choice(["Lt", "Gte"]), generator.choice([5, 100, 1500])]
        case 4:
            return ["text", generator.choice(["ContainsAllTokens", "ContainsAnyToken"]), " ".join(sample_words(generator, 2))]
        case 5:
            return ["text", "Regex", generator.choice(PATTERNS)]
        case 6:
            characters = list(generator.choice(SYMBOLS)[generator.randrange(4) :])
            for _ in range(generator.randrange(4)):
                index = generator.randrange(len(characters))
                characters[index : index + generator.randrange(2)] = generator.choice(["", "e", "É", "R"])
            options = {"max_edit_distance": EDIT_DISTANCES, "case_sensitive": generator.random() < 0.5}
            return ["symbol", "Fuzzy", "".join(characters), options]
        case 7:
            return ["path", "Eq", generator.choice([None, *PATHS[:8]])]
        case 8:
            return ["Not", generate_filter(generator, depth + 1)]
        case _:
            return [generator.choice(["And", "Or"]), [generate_filter(generator, depth + 1) for _ in range(2)]]


def generate_score(generator: random.Random) -> list[Any]:
    words = {*sample_words(generator, generator.randint(1, 6)), *generator.sample(WORDS, generator.randrange(3))}
    score = ["text", "BM25", " ".join(sorted(words))]
    if generator.random() < 0.75:
        return score
    operand = generate_score(generator) if generator.random() < 0.6 else generate_filter(generator, 2)
    return [generator.choice(["Sum", "Max"]), [score, ["Product", generator.choice([0.5, 3]), operand]]]


def generate_query(generator: random.Random) -> Json:
    query: Json = {"filters": generate_filter(generator)} if generator.random() < 0.6 else {}
    kind = generator.choice(["score", "score", "score", "order", "kNN", "ANN", "aggregate", "aggregate", "lines"])
    if kind == "aggregate":
        hour = ["DatePart", "hour", "edited_at"]
        aggregates: list[Any] = [["Count"], ["Sum", "stamp"], ["Distinct", hour], ["CountDistinct", "path"], ["Avg", "size"]]
        aggregates += [["Min", "path"], ["Max", "path"], ["Min", ["Mul", "size", -3]], ["ApproxPercentile", "size", 1.0]]
        query["aggregate_by"] = {f"result{index}": value for index, value in enumerate(generator.sample(aggregates, 4))}
        if generator.random() < 0.6:
            key = generator.choice(["path", {"key": hour}, {"key": ["ForEachUnique", "teams"]}])
            query |= {"group_by": [key], "top_k": 1000}
        return query
    query |= {"limit": generator.choice([1, 10, 10, 10, 60]), "include_attributes": ["stamp", "path", "size"]}
    if kind == "lines":
        highlight = ["Highlight", "text", {"fragment_by": "line"}]
        query |= {"filters": ["text", "Regex", generator.choice(PATTERNS)], "compute_attributes": {"lines": highlight}}
        return query | {"rank_by": ["id", "asc"]}
    if kind in ("kNN", "ANN"):
        query["rank_by"] = ["vector", kind, sample_vector(generator)]
        return ({"filters": ["id", "Gte", 0]} if kind == "kNN" else {}) | query
    order = [generator.choice(["size", "path", "stamp"]), generator.choice(["asc", "desc"])]
    query |= {"rank_by": generate_score(generator) if kind == "score" else order, "offset": generator.choice([0, 0, 7])}
    if kind == "order" and generator.random() < 0.3:
        query["limit"] = {"total": 20, "per": {"attributes": ["path"], "limit": 2}}
    return query


def compute_substring_distance(operand: str, text: str) -> int:
    costs = [0] * (len(text) + 1)
    for index, character in enumerate(operand):
        previous, costs = costs, [index + 1]
        for column, other in enumerate(text):
            costs.append(min(previous[column] + (character != other), previous[column + 1] + 1, costs[-1] + 1))
    return min(costs)


FUZZY_MATCHES: dict[tuple[str, str], bool] = {}


def matches_fuzzy(operand: str, text: str) -> bool:
    if (operand, text) not in FUZZY_MATCHES:
        FUZZY_MATCHES[operand, text] = compute_substring_distance(operand, text) <= min(len(operand) // 3 - 1, 2)
    return FUZZY_MATCHES[operand, text]


def matches_filter(condition: list[Any] | None, row: Json) -> bool:
    match condition:
        case None:
            return True
        case ["And" | "Or" as operator, operands]:
            return (all if operator == "And" else any)(matches_filter(operand, row) for operand in operands)
        case ["Not", operand]:
            return not matches_filter(operand, row)
    name, operator, operand, *options = condition
    value = row.get(name)
    match operator:
        case "Eq" | "NotEq":
            return (value == operand) == (operator == "Eq")
        case "In":
            return value in operand
        case "Lt":
            return value is None or value < operand
        case "NotContains":
            return operand not in (value or [])
        case _ if value is None:
            return False
        case "Gt":
            return value > operand
        case "Gte":
            return value >= operand
        case "ContainsAny":
            return any(element in operand for element in value)
        case "ContainsAllTokens" | "ContainsAnyToken":
            return (all if "All" in operator else any)(word in value.split() for word in operand.split())
        case "Regex":
            return re.search(operand, value) is not None
        case "Fuzzy":
            return (
                matches_fuzzy(operand, value) if options[0]["case_sensitive"] else matches_fuzzy(operand.lower(), value.lower())
            )
    raise ValueError(f"unknown operator {operator}")


def compute_scores(score: list[Any], rows: list[Json]) -> list[float]:
    """Returns the score of each of `rows`, over which the BM25 statistics are taken."""
    match score:
        case ["Sum" | "Max" as operator, operands]:
            columns = [compute_scores(operand, rows) for operand in operands]
            return [sum(values) if operator == "Sum" else max(values) for values in zip(*columns, strict=True)]
        case ["Product", weight, operand]:
            return [weight * value for value in compute_scores(operand, rows)]
        case ["text", "BM25", text]:
            documents = [row.get("text", "").split() for row in rows]
            document_count, scores = sum(map(bool, documents)), [0.0] * len(rows)
            mean_length = sum(map(len, documents)) / max(document_count, 1)
            for word in text.split():
                counts = [(index, document.count(word)) for index, document in enumerate(documents) if word in document]
                idf = math.log(1 + (document_count - len(counts) + 0.5) / (len(counts) + 0.5))
                for index, count in counts:
                    scores[index] += idf * count * 2.2 / (count + 1.2 * (0.25 + 0.75 * len(documents[index]) / mean_length))
            return scores
    return [float(matches_filter(score, row)) for row in rows]


def evaluate_expression(expression: Any, row: Json) -> Any:
    match expression:
        case ["DatePart", "hour", name]:
            return row[name] // 3_600_000 % 24 if name in row else None
        case ["Mul", name, factor]:
            return row[name] * factor if name in row else None
    return row.get(expression)


def compute_aggregates(aggregates: Json, rows: list[Json]) -> Json:
    results: Json = {}
    for label, (function, *operands) in aggregates.items():
        values = [value for row in rows if (value := evaluate_expression(operands[0] if operands else "id", row)) is not None]
        results[label] = {
            "Count": len,
            "Sum": sum,
            "Distinct": lambda values: sorted(set(values)),
            "CountDistinct": lambda values: len(set(values)),
            "Avg": lambda values: sum(values) / len(values) if values else None,
            "Min": lambda values: min(values, default=None),
        }.get(function, lambda values: max(values, default=None))(values)  # type: ignore[operator]
    return {label: value for label, value in results.items() if value is not None}


def find_aggregate_errors(query: Json, result: Json, rows: list[Json]) -> Iterator[str]:
    actual, groups = {None: result.get("aggregations")}, {None: rows}
    if "group_by" in query:
        [key] = query["group_by"]
        label, expression = (key, key) if isinstance(key, str) else ("key", key["key"])
        actual = {
            group.get(label): {name: group[name] for name in group if name != label} for group in result["aggregation_groups"]
        }
        groups = {}
        for row in rows:
            for value in (
                (row.get("teams") or [None]) if expression[0] == "ForEachUnique" else [evaluate_expression(expression, row)]
            ):
                groups.setdefault(value, []).append(row)
    for value in {*actual, *groups}:
        expected = compute_aggregates(query["aggregate_by"], groups[value]) if value in groups else None
        if actual.get(value) != expected:
            yield f"group {value!r} is {actual.get(value)}, expected {expected}"


def select_page(query: Json, ranking: list[Entry]) -> list[Entry]:
    limit, offset = query["limit"], query.get("offset", 0)
    if isinstance(limit, dict):
        counts: Counter[Any] = Counter()
        capped = []
        for entry in ranking:
            counts[entry.row.get("path")] += 1
            capped += [entry] * (counts[entry.row.get("path")] <= limit["per"]["limit"])
        limit, ranking = limit["total"], capped
    return ranking[offset : offset + limit]


def find_result_errors(query: Json, result: Json, entries: list[Entry], default_namespace: str) -> Iterator[str]:
    """Compares the `result` of `query` with the visible `entries`. A row without `$namespace` is in `default_namespace`."""
    entries = sorted(entries, key=lambda entry: entry.tie_key)
    matches = [entry for entry in entries if matches_filter(query.get("filters"), entry.row)]
    if "aggregate_by" in query:
        yield from find_aggregate_errors(query, result, [entry.row for entry in matches])
        return
    rank_by, scores = query["rank_by"], {}
    if rank_by[1] in ("asc", "desc"):
        matches.sort(key=lambda entry: (rank_by[0] in entry.row, entry.row.get(rank_by[0], 0)), reverse=rank_by[1] == "desc")
    elif rank_by[0] == "vector":
        scores = {entry.tie_key: math.dist(entry.row["vector"], rank_by[2]) ** 2 for entry in matches}
        matches.sort(key=lambda entry: round(scores[entry.tie_key], 6))
    else:
        values = compute_scores(rank_by, [entry.row for entry in entries])
        scores = {entry.tie_key: value for entry, value in zip(entries, values, strict=True)}
        matches = sorted((entry for entry in matches if scores[entry.tie_key] > 0), key=lambda entry: -scores[entry.tie_key])
    page, entries_by_key = select_page(query, matches), {(entry.namespace, entry.row["id"]): entry for entry in matches}
    keys = [(row.get("$namespace", default_namespace), row["id"]) for row in result["rows"]]
    if len(set(keys)) != len(page) or len(keys) != len(page):
        yield f"the page has the rows {keys}, expected {len(page)} distinct ones"
    for key, row, expected in zip(keys, result["rows"], page, strict=False):
        if not (entry := entries_by_key.get(key)):
            yield f"row {key} is hidden, absent or no match"
            continue
        if any(row.get(name) != entry.row.get(name) for name in query["include_attributes"]):
            yield f"row {key} is {row}, expected {entry.row}"
        if scores and not math.isclose(row["$dist"], scores[entry.tie_key], rel_tol=1e-6):
            yield f"row {key} has $dist {row['$dist']}, expected {scores[entry.tie_key]}"
        # Sums of the same terms in another order can differ in their last bits.
        is_near_tie = (
            rank_by[0] != "vector" and scores and math.isclose(scores[entry.tie_key], scores[expected.tie_key], rel_tol=1e-12)
        )
        if entry is not expected and rank_by[1] != "ANN" and not is_near_tie:
            yield f"row {key} has the rank of {expected.namespace, expected.row['id']}"
        if "compute_attributes" in query:
            lines = enumerate(entry.row["text"].split("\n"), 1)
            expected_lines = [
                {"text": line, "line_number": number} for number, line in lines if re.search(query["filters"][2], line)
            ]
            if row["lines"] != expected_lines:
                yield f"row {key} has the lines {row['lines']}, expected {expected_lines}"
