"""Matching lines and `Fuzzy`, through the Python SDK."""

from typing import Any

import pytest
from turbopuffer import APIStatusError
from turbopuffer.lib.namespace import Namespace

TEXT = "use std::io;\r\n// é😀 parse\nfn parse_response() {\n    parse(parse_all());\n}\n"
ROWS: Any = [
    {"id": 1, "symbol": "parseResponse", "text": TEXT, "notes": ["a", "b\nparse"]},
    {"id": 2, "symbol": "writeRequest", "text": "fn write_request() {}"},
]
DISTANCES = [{"min_query_chars": 3 * (distance + 1), "distance": distance} for distance in range(3)]


@pytest.fixture
def chunks(namespace: Namespace) -> Namespace:
    schema: Any = {
        "symbol": {"type": "string", "fuzzy": True},
        "text": {"type": "string", "regex": True, "glob": True, "full_text_search": True},
    }
    namespace.write(upsert_rows=ROWS, schema=schema)
    return namespace


def find_lines(chunks: Namespace, query: Any, attribute: str = "text", **options: Any) -> Any:
    highlight: Any = ("Highlight", attribute, {"fragment_by": "line", **options})
    rows = chunks.query(**query, limit=1, compute_attributes={"lines": highlight}).rows
    assert rows is not None
    return rows[0]["lines"]


def test_lines_have_numbers_and_match_ranges(chunks: Namespace) -> None:
    lines = find_lines(
        chunks, {"filters": ("text", "Regex", r"\bparse\w*")}, include_offsets="codepoints"
    )
    assert [line["line_number"] for line in lines] == [2, 3, 4]
    assert [line["text"] for line in lines] == TEXT.splitlines()[1:4]
    matches = [TEXT[start:end] for line in lines for start, end in line["match_ranges"]]
    assert matches == ["parse", "parse_response", "parse", "parse_all"]


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ({"filters": ("text", "Regex", r"(?m)^use.*")}, [(1, "use std::io;")]),
        ({"filters": ("text", "Regex", r"\);\n\}")}, [(4, "    parse(parse_all());\n}")]),
        ({"filters": ("text", "IGlob", "*PARSE_R*")}, [(3, "fn parse_response() {")]),
        ({"filters": ("text", "Glob", "*std*;*")}, [(1, "use std::io;")]),
        ({"rank_by": ("text", "BM25", "use")}, [(1, "use std::io;")]),
        (
            {"filters": ("And", [("text", "Regex", "io"), ("Not", ("text", "Regex", "write"))])},
            [(1, "use std::io;")],
        ),
    ],
)
def test_lines_of_each_operator(chunks: Namespace, query: Any, expected: Any) -> None:
    assert [(line["line_number"], line["text"]) for line in find_lines(chunks, query)] == expected


def test_lines_of_an_array_without_an_index(chunks: Namespace) -> None:
    query, pattern = {"rank_by": ("id", "asc")}, ("$fragment", "Regex", "rse")
    lines = find_lines(chunks, query, "notes", rank_fragments_by=pattern)
    assert lines == [{"text": "parse", "array_index": 1, "line_number": 2}]
    with pytest.raises(APIStatusError, match="Regex or Glob filter"):
        find_lines(chunks, query)


@pytest.mark.parametrize(
    ("text", "case_sensitive", "expected"),
    [
        ("parseRespnse", True, [1]),
        ("prseRespónse", True, [1]),
        ("PARSERespnse", True, []),
        ("PARSERespnse", False, [1]),
        ("Reqest", True, [2]),
        ("Reqes", True, []),
        ("Re", True, []),
    ],
)
def test_fuzzy(chunks: Namespace, text: str, case_sensitive: bool, expected: list[int]) -> None:
    options = {"max_edit_distance": DISTANCES, "case_sensitive": case_sensitive}
    fuzzy: Any = ("symbol", "Fuzzy", text, options)
    for result in [chunks.query(filters=fuzzy, limit=5), chunks.query(rank_by=fuzzy, limit=5)]:
        assert [row.id for row in result.rows or []] == expected
    assert chunks.schema()["symbol"].fuzzy
    assert not chunks.schema()["symbol"].filterable


@pytest.mark.parametrize(
    ("attribute", "text", "distances", "message"),
    [
        ("text", "parse", DISTANCES, "fuzzy"),
        ("symbol", "parse", [], "requires max_edit_distance"),
        ("symbol", "parse", [{"min_query_chars": 5, "distance": 1}], "at least 3"),
        ("symbol", "parse", [{"min_query_chars": 12, "distance": 3}], "up to 2"),
        ("symbol", "a" * 257, DISTANCES, "at most 256"),
    ],
)
def test_invalid_fuzzy(
    chunks: Namespace, attribute: str, text: str, distances: Any, message: str
) -> None:
    fuzzy: Any = (attribute, "Fuzzy", text, {"max_edit_distance": distances})
    with pytest.raises(APIStatusError, match=message):
        chunks.query(filters=fuzzy, limit=1)
