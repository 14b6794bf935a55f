"""`import` stores what PyArrow reads from the same Parquet file."""

import base64
import json
import random
import struct
import uuid
from datetime import date, time
from decimal import Decimal
from typing import Any

import pyarrow
import pyarrow.compute
import pyarrow.parquet
import pytest
from import_support import Importer

pytest_plugins = ["import_support"]

TIMESTAMPS = [0, -1, 1, 200, 1_778_051_289_000, -2_208_988_800_001]
SCALARS = [
    pyarrow.array([True, False]),
    *(
        pyarrow.array([-(2 ** (bits - 1)), 2 ** (bits - 1) - 1], f"int{bits}")
        for bits in (8, 16, 32, 64)
    ),
    *(pyarrow.array([0, 2**bits - 1], f"uint{bits}") for bits in (8, 16, 32, 64)),
    *(pyarrow.array([0.5, -1024.0], f"float{bits}") for bits in (16, 32, 64)),
    *(
        pyarrow.array([Decimal("-0.05"), Decimal("1234567.89")], pyarrow.decimal256(precision, 2))
        for precision in (9, 18, 38, 76)
    ),
    pyarrow.array(["", 'größe\n"\\']),
    pyarrow.array(['{"a": 1}'], pyarrow.json_()),
    pyarrow.array([uuid.UUID(int=2**127 + 7).bytes], pyarrow.uuid()),
    pyarrow.array([b"", b"\xff\x00"]),
    pyarrow.array([b"abc"], pyarrow.binary(3)),
    *(
        pyarrow.array([date.min, date(1969, 12, 31), date(2026, 6, 30), date.max], date_type)
        for date_type in (pyarrow.date32(), pyarrow.date64())
    ),
    *(
        pyarrow.array([time(0), time(23, 59, 59, 999_000)], time_type)
        for time_type in (pyarrow.time32("ms"), pyarrow.time64("us"), pyarrow.time64("ns"))
    ),
    *(
        pyarrow.array(TIMESTAMPS, pyarrow.timestamp(unit, zone))
        for unit in ("ms", "us", "ns")
        for zone in (None, "Asia/Tokyo")
    ),
]


def convert_scalar(scalar: Any) -> Any:
    """Returns the JSON value that the manual specifies for a value that PyArrow has read."""
    if not scalar.is_valid:
        return None
    if pyarrow.types.is_timestamp(scalar.type):
        utc_time = scalar.cast(pyarrow.timestamp(scalar.type.unit)).cast("string").as_py()
        return utc_time.replace(" ", "T") + ("Z" if scalar.type.tz else "")
    if pyarrow.types.is_map(scalar.type):
        entries = [(convert_scalar(entry[0]), convert_scalar(entry[1])) for entry in scalar.values]
        return {key if isinstance(key, str) else json.dumps(key): value for key, value in entries}
    if pyarrow.types.is_list(scalar.type):
        return [convert_scalar(element) for element in scalar.values]
    if pyarrow.types.is_struct(scalar.type):
        return {name: convert_scalar(member) for name, member in scalar.items()}
    match value := scalar.as_py():
        case bytes():
            return base64.b64encode(value).decode()
        case Decimal():
            return float(value)
        case time():
            return value.isoformat("milliseconds" if value.microsecond else "seconds")
        case date() | uuid.UUID():
            return str(value)
    return value


def import_table(importer: Importer, columns: dict[str, Any], **write_options: Any) -> Any:
    """Returns the table that PyArrow reads from the imported file."""
    path, table = importer.directory / "table.parquet", pyarrow.table(columns)
    pyarrow.parquet.write_table(
        table.append_column("id", [range(len(table))]), path, **write_options
    )
    exit_status, messages = importer.import_file(path)
    assert exit_status == 0, messages
    return pyarrow.parquet.read_table(path)


@pytest.mark.parametrize("values", SCALARS, ids=lambda values: str(values.type))
def test_logical_type_equals_pyarrow_at_every_nesting(importer: Importer, values: Any) -> None:
    offsets = list(range(len(values) + 1))
    structs = pyarrow.StructArray.from_arrays([values], ["field"])
    maps = pyarrow.MapArray.from_arrays(offsets, values, values)
    columns = {
        "scalar": values,
        "list": pyarrow.ListArray.from_arrays(offsets, values),
        "struct": structs,
        "structs": pyarrow.ListArray.from_arrays(offsets, structs),
        "maps": pyarrow.ListArray.from_arrays(offsets, maps),
        "map": pyarrow.MapArray.from_arrays(offsets, ["key"] * len(values), maps),
    }
    table = import_table(importer, columns, store_decimal_as_integer=True)
    rows = importer.export_rows()
    assert len(rows) == len(values)
    for index, row in enumerate(rows):
        row |= {name: json.loads(row[name]) for name in ("structs", "maps", "map")}
        row["struct"] = {"field": row.pop("struct.field")}
        assert row == {name: convert_scalar(table[name][index]) for name in table.column_names}


def test_int96_keeps_its_nanoseconds(importer: Importer) -> None:
    times = pyarrow.array(TIMESTAMPS, pyarrow.timestamp("ns"))
    table = import_table(importer, {"time": times}, use_deprecated_int96_timestamps=True)
    expected = [convert_scalar(value) + "Z" for value in table["time"]]
    assert [row["time"] for row in importer.export_rows()] == expected


def create_random_type(generator: random.Random, depth: int) -> Any:
    if depth == 0:
        return generator.choice([pyarrow.int32(), pyarrow.string()])
    first, second = (create_random_type(generator, generator.randrange(depth)) for _ in range(2))
    fields = [pyarrow.field("a", first, nullable=generator.random() < 0.5), ("b", second)]
    containers = [pyarrow.list_(first), pyarrow.map_("string", first), pyarrow.struct(fields)]
    return generator.choice([*containers, pyarrow.struct(fields[:1])])


def create_random_value(generator: random.Random, value_type: Any, is_nullable: bool = True) -> Any:
    if is_nullable and generator.random() < 0.2:
        return None
    indexes = range(generator.randrange(4))
    if pyarrow.types.is_map(value_type):
        return {str(key): create_random_value(generator, value_type.item_type) for key in indexes}
    if pyarrow.types.is_list(value_type):
        return [create_random_value(generator, value_type.value_type) for _ in indexes]
    if pyarrow.types.is_struct(value_type):
        return {x.name: create_random_value(generator, x.type, x.nullable) for x in value_type}
    number = generator.randrange(1000)
    return number if value_type == pyarrow.int32() else f"text {number}"


@pytest.mark.parametrize("page_version", ["1.0", "2.0"])
def test_nested_values_equal_pyarrow(importer: Importer, page_version: str) -> None:
    generator, columns = random.Random(page_version), {}
    for index in range(40):
        value_type = pyarrow.map_("string", create_random_type(generator, 5))
        values = [create_random_value(generator, value_type) for _ in range(700)]
        columns[f"column{index}"] = pyarrow.array(values, value_type)
    layout = {"row_group_size": 600, "data_page_size": 100, "write_batch_size": 50}
    table = import_table(importer, columns, data_page_version=page_version, **layout)
    rows = importer.export_rows()
    for name in columns:
        actual = [json.loads(row.get(name, "null")) for row in rows]
        assert actual == [convert_scalar(value) for value in table[name]], table[name].type


def test_column_of_empty_lists_has_the_type_of_the_file(importer: Importer) -> None:
    element_types = {
        "tags": pyarrow.string(),
        "sizes": pyarrow.int64(),
        "days": pyarrow.date32(),
        "links": pyarrow.struct({"to": pyarrow.int64()}),
        "untyped": pyarrow.null(),
        "embedding": pyarrow.float32(),
    }
    columns = {name: pyarrow.array([[]], pyarrow.list_(x)) for name, x in element_types.items()}
    import_table(importer, columns)
    assert importer.export_rows() == [{"id": 0, "tags": [], "sizes": [], "days": [], "links": "[]"}]
    types = {name: config.type for name, config in importer.namespace.schema().items()}
    assert [types[name] for name in ("tags", "sizes", "days")] == ["[]string", "[]int", "[]string"]


# PyArrow writes neither empty pages nor legacy lists. The field ids are those of parquet.thrift.
INT64, REQUIRED, OPTIONAL, REPEATED, LIST, RLE = 2, 0, 1, 2, 3, 3
# The repetition levels, definition levels and values of a page.
Page = tuple[list[int], list[int], list[int]]


class Long(int):
    """A Thrift i64. A plain `int` is an i32."""


def encode_varint(number: int) -> bytes:
    return (
        bytes([number])
        if number < 128
        else bytes([number & 127 | 128]) + encode_varint(number >> 7)
    )


def encode_thrift(value: Any) -> tuple[int, bytes]:
    """Returns the compact protocol's type id and encoding. A dict is a struct, by field id."""
    if isinstance(value, int):
        return 6 if isinstance(value, Long) else 5, encode_varint(value << 1)
    if isinstance(value, str):
        return 8, encode_varint(len(value)) + value.encode()
    if isinstance(value, list):
        elements = [encode_thrift(element) for element in value]
        header = bytes([len(elements) << 4 | elements[0][0]])
        return 9, header + b"".join(encoded for _, encoded in elements)
    output, previous_id = b"", 0
    for field_id, member in sorted(value.items()):
        type_id, encoded = encode_thrift(member)
        output += bytes([(field_id - previous_id) << 4 | type_id]) + encoded
        previous_id = field_id
    return 12, output + b"\0"


def encode_page(page: Page, has_levels: bool) -> bytes:
    data = b""
    for levels in page[:2] if has_levels else []:
        data += struct.pack("<I", 2 * len(levels)) + b"".join(bytes([2, x]) for x in levels)
    data += struct.pack(f"<{len(page[2])}q", *page[2])
    header = {1: len(page[0]), 2: 0, 3: RLE, 4: RLE}
    return encode_thrift({1: 0, 2: len(data), 3: len(data), 5: header})[1] + data


def encode_file(fields: list[dict[int, Any]], pages: list[Page]) -> bytes:
    """Has the column `id`, and one that repeats. Each of `fields` is the only child of the last."""
    row_count = sum(repetitions.count(0) for repetitions, _, _ in pages)
    id_pages: list[Page] = [([0] * row_count, [], list(range(row_count)))]
    output, chunks = b"PAR1", []
    for path, column_pages in [(["id"], id_pages), ([field[4] for field in fields], pages)]:
        data = b"".join(encode_page(page, column_pages is pages) for page in column_pages)
        size, offset = Long(len(data)), Long(len(output))
        count = Long(sum(len(page[0]) for page in column_pages))
        metadata = {1: INT64, 2: [0, RLE], 3: path, 4: 0, 5: count, 6: size, 7: size, 9: offset}
        chunks.append({2: offset, 3: metadata})
        output += data
    schema = [{4: "row", 5: 2}, {1: INT64, 3: REQUIRED, 4: "id"}]
    schema += [field | {5: 1} for field in fields[:-1]] + [fields[-1] | {1: INT64}]
    row_group = {1: chunks, 2: Long(len(output)), 3: Long(row_count)}
    footer = encode_thrift({1: 1, 2: schema, 3: Long(row_count), 4: [row_group]})[1]
    return output + footer + struct.pack("<I", len(footer)) + b"PAR1"


def assert_column_equals_pyarrow(importer: Importer, contents: bytes, reference: bytes) -> None:
    path = importer.directory / "encoded.parquet"
    path.write_bytes(contents)
    exit_status, messages = importer.import_file(path)
    assert exit_status == 0, messages
    values = [row.get("a") for row in importer.export_rows()]
    actual = [json.loads(value) if isinstance(value, str) else value for value in values]
    assert actual == pyarrow.parquet.read_table(pyarrow.BufferReader(reference))["a"].to_pylist()


def test_empty_pages_are_skipped(importer: Importer) -> None:
    empty: Page = ([], [], [])
    full: Page = ([0] * 1024, [1] * 1024, list(range(1024)))
    continuation: Page = ([1, 0], [1, 0], [7])
    fields: list[dict[int, Any]] = [{3: REPEATED, 4: "a"}]
    contents = encode_file(fields, [empty, empty, full, empty, continuation, full, empty])
    assert_column_equals_pyarrow(
        importer, contents, encode_file(fields, [full, continuation, full])
    )


@pytest.mark.parametrize(
    "names", [["array"], ["array", "x"], ["a_tuple", "x"], ["bag", "x"]], ids=str
)
def test_legacy_list_equals_pyarrow(importer: Importer, names: list[str]) -> None:
    fields: list[dict[int, Any]] = [{3: OPTIONAL, 4: "a", 6: LIST}, {3: REPEATED, 4: names[0]}]
    fields += [{3: REQUIRED, 4: name} for name in names[1:]]
    contents = encode_file(fields, [([0, 1, 0, 0, 0], [2, 2, 1, 0, 2], [5, 6, 7])])
    assert_column_equals_pyarrow(importer, contents, contents)
