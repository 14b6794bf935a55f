"""`import` applies its options to every value, and reports what it has stored."""

import json
from typing import Any

import pyarrow
import pytest
from import_support import Importer, Rows

pytest_plugins = ["import_support"]

FULL_TEXT: Any = {"a": {"type": "string", "full_text_search": True}}


def declare_schema(schema: Any) -> str:
    return f"--schema={json.dumps(schema)}"


def test_repeated_ids_are_counted_once(importer: Importer) -> None:
    exit_status, messages = importer.run_import([{"id": 1}, {"id": 2}, {"id": 1.0}, {"id": 1}])
    assert exit_status == 0 and "Imported 2 rows" in messages
    assert "2 rows of the file were replaced" in messages


@pytest.mark.parametrize(
    ("name", "length", "options"),
    [
        ("vector", 3, []),
        ("title_embedding", 3, []),
        ("a", 64, []),
        ("a", 3, ["--vector-column=a"]),
        ("a", 3, [declare_schema({"a": "[3]f32"})]),
    ],
)
def test_typed_array_of_javascript_is_a_vector(
    importer: Importer, name: str, length: int, options: list[str]
) -> None:
    vector = [index + 0.5 for index in range(length)]
    sorted_keys = dict(sorted((str(index), element) for index, element in enumerate(vector)))
    rows: Rows = [
        {name: value, "counts": {"0": 7}} for value in (dict(enumerate(vector)), sorted_keys)
    ]
    assert importer.import_column(rows, name, *options) == (f"[{length}]f32", [vector, vector])
    assert importer.export_rows()[0]["counts.0"] == 7


@pytest.mark.parametrize("is_parquet", [False, True])
def test_object_in_a_declared_column_is_one_value(importer: Importer, is_parquet: bool) -> None:
    rows: Any = [{"a": {"title": "parser", "secret": 1}}]
    rows = pyarrow.Table.from_pylist(rows) if is_parquet else rows
    for type_name in ["int", "[2]f32"]:
        assert '1: column "a"' in importer.get_refusal(rows, declare_schema({"a": type_name}))
    # The second import finds the text index in the namespace.
    for options in [[declare_schema(FULL_TEXT)], []]:
        actual = importer.import_column(rows, "a", "--skip-column=a.secret", *options)
        assert actual == ("string", ['{"title":"parser"}'])


def test_binary_value_is_text_if_it_is_declared_so(importer: Importer) -> None:
    table = pyarrow.table({"a": ["größe".encode()], "b": [[b"x"]], "c": [b"\xff"], "d": [b"y"]})
    message = importer.get_refusal(table, declare_schema({"c": "string"}))
    assert 'row 1: column "c": the binary value is not UTF-8' in message
    schema = FULL_TEXT | {"b": "[]string", "c": "bytes"}
    exit_status, messages = importer.run_import(table, declare_schema(schema))
    assert exit_status == 0 and '"d" has binary values' in messages
    assert messages.count("binary") == 1
    assert importer.export_rows() == [{"id": 0, "a": "größe", "b": ["x"], "c": "/w==", "d": "eQ=="}]


@pytest.mark.parametrize("container", ["json", "struct", "map"])
def test_skipped_field_is_removed_from_a_list(importer: Importer, container: str) -> None:
    authors = [{"name": "a", "email": "b"}, None]
    rows: Any = [{"a": [{"authors": authors}]}]
    if container != "json":
        map_type = pyarrow.list_(pyarrow.map_("string", pyarrow.array([authors]).type))
        rows = pyarrow.table(
            {"a": pyarrow.array([rows[0]["a"]], map_type if container == "map" else None)}
        )
    options = ["--skip-column=a.authors.email", "--skip-column=a.misspelled"]
    exit_status, messages = importer.run_import(rows, *options)
    assert exit_status == 0 and '"a.misspelled" matches nothing' in messages
    assert "email" not in messages
    assert json.loads(importer.export_rows()[0]["a"]) == [{"authors": [{"name": "a"}, None]}]


@pytest.mark.parametrize("text", ["12345678901234567.01", "[1.00000000000000000001]", "9" * 27])
def test_rounding_requires_the_schema_option(importer: Importer, text: str) -> None:
    path, is_list = importer.directory / "rows.jsonl", text.startswith("[")
    path.write_text(f'{{"id": 1, "a": {text}}}')
    for _ in range(2):
        exit_status, messages = importer.import_file(path)
        assert exit_status == 1 and "more digits than a float" in messages
        assert importer.run_import([{"a": [0.5] if is_list else 0.5}])[0] == 0
    assert importer.import_file(path, declare_schema({"a": "[]" * is_list + "float"}))[0] == 0


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"vector": None, "embedding": None}, "1 of 3 rows have no vector"),
        ({"id": "x" * 65}, 'line 3: column "id"'),
        ({"time": "2024-02-30"}, 'line 3: column "time"'),
        ({"time": 1_700_000_000}, 'line 3: column "time"'),
        ({"keys": ["no uuid"]}, 'line 3: column "keys": element 0'),
        ({"keys": "a"}, 'line 3: column "keys"'),
        ({"size": 0.5}, 'line 3: column "size"'),
        ({"blob": "?"}, 'line 3: column "blob"'),
        ({"text": "x" * (8 * 2**20 + 1)}, 'line 3: column "text"'),
        ({"a.b": 1, "a": {"b": 2}}, 'line 3: column "a.b" occurs twice'),
        ({"$type": 1}, 'invalid name "$type"'),
        ({"a": {f"k{index}": 1 for index in range(1024)}}, "the attribute count"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_invalid_last_row_writes_nothing(importer: Importer, changes: Any, expected: str) -> None:
    rows: Rows = [{"id": id, "vector": [1, 0], "embedding": [0, 1]} for id in "abc"]
    rows[-1] |= changes
    schema = {"time": "datetime", "keys": "[]uuid", "size": "int", "blob": "bytes"}
    assert expected in importer.get_refusal(rows, declare_schema(schema))


@pytest.mark.parametrize("last_id", [-1, 1.5, [1]], ids=str)
def test_invalid_last_id_writes_nothing(importer: Importer, last_id: Any) -> None:
    assert 'line 2: column "id"' in importer.get_refusal([{"id": 1}, {"id": last_id}])


def test_only_an_inferred_integer_type_widens(importer: Importer) -> None:
    row: Any = {"id": 9, "declared": 1, "inferred": 1, "redeclared": 1}
    schema: Any = {"declared": "int"}
    importer.namespace.write(upsert_rows=[row], schema=schema)
    exit_status, messages = importer.run_import([{"declared": 2}, {"declared": 2.5}])
    assert exit_status == 1 and 'after 0 rows: line 2: column "declared"' in messages
    assert importer.export_rows() == [row]
    for name, options in [
        ("inferred", []),
        ("redeclared", [declare_schema({"redeclared": "float"})]),
    ]:
        actual = importer.import_column([{name: 2}, {name: 2.5}], name, *options)
        assert actual == ("float", [2, 2.5, 1])


def test_sparse_map_with_a_first_index_is_no_vector(importer: Importer) -> None:
    rows: Rows = [{"topic_vector": weights} for weights in ({"3": 0.25}, {"0": 0.5})]
    assert importer.import_column(rows, "topic_vector.0") == ("float", [None, 0.5])


def test_shard_of_empty_float_lists_does_not_hide_later_vectors(importer: Importer) -> None:
    for value in ([], [0.5] * 64):
        table = pyarrow.table(
            {"features": pyarrow.array([value], pyarrow.list_(pyarrow.float32()))}
        )
        exit_status, messages = importer.run_import(table)
        assert exit_status == 0, messages
    assert importer.namespace.schema()["features"].type == "[64]f32"
