"""`import` reads each encoding of numbers and vectors correctly, or refuses it before a write."""

import base64
import json
import struct
from decimal import Decimal
from typing import Any

import pyarrow
import pytest
from import_support import Importer, Rows

pytest_plugins = ["import_support"]

VECTOR = [0.5, -0.25, 0.125, 3.0]


def create_table(name: str, values: list[Any], value_type: pyarrow.DataType) -> pyarrow.Table:
    return pyarrow.table({name: pyarrow.array(values, value_type)})


def declare_type(name: str, type_name: str) -> str:
    return f"--schema={json.dumps({name: type_name})}"


@pytest.mark.parametrize("nesting", ["scalar", "list", "struct"])
@pytest.mark.parametrize(
    ("value_type", "values", "expected_type"),
    [
        (pyarrow.float16(), [4.2, -0.1, 32768.0], "float"),
        (pyarrow.float32(), [4.2, 19.99, 3e10], "float"),
        (pyarrow.float64(), [4.199999809265137, 1e-300], "float"),
        (pyarrow.int8(), [-128, 127], "int"),
        (pyarrow.uint8(), [255], "int"),
        (pyarrow.uint16(), [2**16 - 1], "int"),
        (pyarrow.uint32(), [2**32 - 1], "int"),
        (pyarrow.int64(), [-(2**63), 2**63 - 1], "int"),
        (pyarrow.uint64(), [1, 2**64 - 1], "uint"),
        (pyarrow.decimal128(9, 2), [Decimal("4.20"), Decimal("-0.05"), Decimal(0)], "float"),
        (pyarrow.decimal128(38, 18), [Decimal("4.2"), Decimal("1e-18")], "float"),
        (pyarrow.decimal256(50, 0), [Decimal(0), Decimal(2**64 - 1)], "uint"),
    ],
    ids=str,
)
def test_parquet_number_keeps_its_value(
    importer: Importer, nesting: str, value_type: Any, values: list[Any], expected_type: str
) -> None:
    expected = [float(value) if expected_type == "float" else int(value) for value in values]
    if nesting == "list":
        table = create_table("a", [[], values], pyarrow.list_(value_type))
        assert importer.import_column(table, "a") == (f"[]{expected_type}", [[], expected])
    elif nesting == "struct":
        table = create_table("a", [{"b": x} for x in values], pyarrow.struct({"b": value_type}))
        assert importer.import_column(table, "a.b") == (expected_type, expected)
    else:
        table = create_table("a", values, value_type)
        assert importer.import_column(table, "a") == (expected_type, expected)


@pytest.mark.parametrize("declared_type", ["string", "float"])
@pytest.mark.parametrize("text", ["12345678901234567.89", "340282366920938463463374607431768211"])
def test_number_beyond_a_float_requires_a_declaration(
    importer: Importer, text: str, declared_type: str
) -> None:
    rows: Rows | pyarrow.Table
    if "." in text:
        rows = create_table("a", [None, Decimal(text)], pyarrow.decimal128(38, 2))
    else:
        rows = [{}, {"a": int(text)}]
    assert f'2: column "a": value is {text}, which has more digits' in importer.get_refusal(rows)
    expected = text if declared_type == "string" else float(text)
    actual = importer.import_column(rows, "a", declare_type("a", declared_type))
    assert actual == (declared_type, [None, expected])


@pytest.mark.parametrize(
    ("first", "last"),
    [
        (-1, 2**63),
        (2**53 + 1, 0.5),
        ([2**53 + 1], [0.5]),
        (1, "N/A"),
        (1, True),
        (1, [1]),
        ([1], [1, None]),
        ([1], [[1]]),
    ],
    ids=str,
)
def test_column_that_no_type_holds_is_refused(importer: Importer, first: Any, last: Any) -> None:
    message = importer.get_refusal([{"a": first}] * 150 + [{"a": last}])
    assert 'line 151: column "a": value is' in message and "--skip-column" in message


@pytest.mark.parametrize(
    ("type_name", "value", "expected"),
    [("uint", str(2**64 - 1), 2**64 - 1), ("[]float", ["-4.2", "1e3"], [-4.2, 1000])],
)
def test_quoted_number_takes_its_declared_type(
    importer: Importer, type_name: str, value: Any, expected: Any
) -> None:
    exit_status, messages = importer.run_import([{"b": value, "c": "007"}])
    assert exit_status == 0 and '"b" has numbers in quotes' in messages and '"c"' not in messages
    actual = importer.import_column([{"a": value}], "a", declare_type("a", type_name))
    assert actual == (type_name, [expected])


@pytest.mark.parametrize("text", ["NaN", "Infinity", "-Infinity"])
def test_non_finite_number_is_named(importer: Importer, text: str) -> None:
    message = importer.get_refusal([{"a": 1}, {"license": float(text)}])
    assert f'key "license": {text} is not a JSON value' in message


@pytest.mark.parametrize(
    ("row", "name"),
    [
        ({"embedding": "[0.5,-0.25,0.125,3]"}, "embedding"),
        ({"embedding": "{0.5,-0.25,0.125,3}"}, "embedding"),
        ({"vector": "[ 0.5   -0.25\n  0.125  3.   ]"}, "vector"),
        ({"title_vector": ["0.5", "-0.25", "0.125", "3"]}, "title_vector"),
        ({"vector": base64.b64encode(struct.pack("<4f", *VECTOR)).decode()}, "vector"),
        ({"vector": {"dense": VECTOR}}, "vector.dense"),
        ({"data": {"embedding": VECTOR}}, "data.embedding"),
    ],
    ids=str,
)
def test_json_vector_is_detected_after_many_rows(importer: Importer, row: Any, name: str) -> None:
    rows: Rows = [{"id": 0}] * 150 + [row]
    assert "150 of 151 rows have no vector" in importer.get_refusal(rows)
    actual = importer.import_column(rows, name, "--allow-missing-vectors")
    assert actual == ("[4]f32", [None, VECTOR])


@pytest.mark.parametrize(
    ("element_type", "convert"),
    [
        (pyarrow.float16(), float),
        (pyarrow.float64(), float),
        (pyarrow.decimal128(38, 30), Decimal),
        (pyarrow.string(), str),
    ],
    ids=str,
)
def test_parquet_vector_is_detected(importer: Importer, element_type: Any, convert: Any) -> None:
    vectors = [{"values": [convert(element) for element in VECTOR * 16]}]
    table = create_table("a", vectors, pyarrow.struct({"values": pyarrow.list_(element_type)}))
    assert importer.import_column(table, "a.values") == ("[64]f32", [VECTOR * 16])


def test_option_selects_a_vector_in_text(importer: Importer) -> None:
    actual = importer.import_column([{"a": {"b": "[1,2]"}}], "a.b", "--vector-column=a.b")
    assert actual == ("[2]f32", [[1, 2]])


@pytest.mark.parametrize("is_base64", [False, True])
@pytest.mark.parametrize(
    ("code", "element_type"), [("f", "f32"), ("d", "f32"), ("e", "f16"), ("f", "f16"), ("b", "i8")]
)
def test_binary_vector_requires_its_type(
    importer: Importer, code: str, element_type: str, is_base64: bool
) -> None:
    vector = [1, -2, 3, -128, 5, 6, 7, 127]
    data = struct.pack(f"<8{code}", *vector)
    name = "embedding" if is_base64 else "vector"
    rows = [{name: base64.b64encode(data).decode()}] if is_base64 else pyarrow.table({name: [data]})
    message = importer.get_refusal(rows)
    assert f'1: column "{name}"' in message and f"[{len(data) // 2}]f16" in message
    assert f"has {len(data)} bytes" in importer.get_refusal(rows, declare_type(name, "[3]f32"))
    type_name = f"[8]{element_type}"
    assert importer.import_column(rows, name, declare_type(name, type_name)) == (
        type_name,
        [vector],
    )


@pytest.mark.parametrize(
    "value", [VECTOR[:3], [], "", "[0.5 ... 3.]", "{1:0.5}/4", [VECTOR], [0.5, None, 1, 1]], ids=str
)
def test_invalid_vector_is_refused(importer: Importer, value: Any) -> None:
    rows: Rows = [{"embedding": VECTOR}] * 150 + [{"embedding": value}]
    for options in [[], [declare_type("embedding", "[4]f32")]]:
        assert 'line 151: column "embedding"' in importer.get_refusal(rows, *options)


@pytest.mark.parametrize(
    ("rows", "name", "expected_type"),
    [
        ([{"attack_vector": "physical"}], "attack_vector", "string"),
        ([{"embedding_version": "1.5"}], "embedding_version", "string"),
        ([{"embedding_ids": [2**53 + 1, 2]}], "embedding_ids", "[]int"),
        ([{"text": str(VECTOR * 16)}, {"text": "a"}], "text", "string"),
        ([{"samples": VECTOR * 16}, {"samples": VECTOR * 17}], "samples", "[]float"),
        ([{"vector": {"indices": [1, 7], "values": [0.5, 2]}}], "vector.values", "[]float"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_similar_column_is_no_vector(
    importer: Importer, rows: Rows, name: str, expected_type: str
) -> None:
    assert importer.import_column(rows, name)[0] == expected_type


def test_declared_settings_survive_an_inferred_array_type(importer: Importer) -> None:
    option = '--schema={"tags": {"full_text_search": true}}'
    actual = importer.import_column([{"tags": []}, {"tags": ["a"]}], "tags", option)
    assert actual == ("[]string", [[], ["a"]])
    assert importer.namespace.schema()["tags"].full_text_search
