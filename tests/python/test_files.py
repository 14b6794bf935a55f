"""Parquet files exchanged with PyArrow, and the README's first requests."""

import json
import re
import subprocess
import sys
import uuid
from datetime import datetime
from pathlib import Path

import pyarrow
import pyarrow.parquet
import pytest
from conftest import REPOSITORY_ROOT, Cluster

DEFAULT_URL = "http://127.0.0.1:8080"


@pytest.mark.parametrize("element_type", ["f32", "f16", "i8"])
def test_parquet_round_trip(
    cluster: Cluster, namespace_name: str, tmp_path: Path, element_type: str
) -> None:
    columns = {
        "id": [1, 2, 3],
        "vector": pyarrow.array([[-5, 1], [1, 0], [2, 3]], pyarrow.list_(pyarrow.float32(), 2)),
        "tags": [["a", "b"], [], None],
        "time": [datetime(2024, 1, 2, 3, 4, 5), None, None],
    }
    table = pyarrow.table(columns)
    pyarrow.parquet.write_table(table, tmp_path / "input.parquet", compression="zstd")
    schema = json.dumps({"time": "datetime", "vector": f"[2]{element_type}"})
    cluster.run_command("import", namespace_name, tmp_path / "input.parquet", f"--schema={schema}")
    cluster.run_command("export", namespace_name, tmp_path / "output.parquet")
    expected = table.to_pydict() | {"time": ["2024-01-02T03:04:05.000000000Z", None, None]}
    assert pyarrow.parquet.read_table(tmp_path / "output.parquet").to_pydict() == expected


@pytest.mark.parametrize("unit", ["ms", "us", "ns"])
@pytest.mark.parametrize("zone", [None, "Asia/Tokyo"])
def test_parquet_logical_types_are_kept(
    cluster: Cluster, namespace_name: str, tmp_path: Path, unit: str, zone: str | None
) -> None:
    row_id, timestamp_type = uuid.UUID(int=7), pyarrow.timestamp(unit, zone)
    columns = {
        "id": pyarrow.array([row_id.bytes], pyarrow.uuid()),
        "time": pyarrow.array([datetime(2024, 1, 2, 3, 4, 5, 678000)], timestamp_type),
        "times": pyarrow.array([[-1]], pyarrow.list_(timestamp_type)),
    }
    pyarrow.parquet.write_table(pyarrow.table(columns), tmp_path / "input.parquet")
    cluster.run_command("import", namespace_name, tmp_path / "input.parquet")
    cluster.run_command("export", namespace_name, tmp_path / "output.jsonl")
    digit_count, suffix = {"ms": 3, "us": 6, "ns": 9}[unit], "Z" if zone else ""
    assert json.loads((tmp_path / "output.jsonl").read_text()) == {
        "id": str(row_id),
        "time": f"2024-01-02T03:04:05.{'678':0<{digit_count}}{suffix}",
        "times": [f"1969-12-31T23:59:59.{'9' * digit_count}{suffix}"],
    }


@pytest.mark.parametrize(("unit", "fraction"), [("us", "000005"), ("ns", "000000005")])
def test_parquet_time_of_day_becomes_a_string(
    cluster: Cluster, namespace_name: str, tmp_path: Path, unit: str, fraction: str
) -> None:
    table = pyarrow.table({"id": [1], "start": pyarrow.array([5], pyarrow.time64(unit))})
    pyarrow.parquet.write_table(table, tmp_path / "input.parquet")
    cluster.run_command("import", namespace_name, tmp_path / "input.parquet")
    cluster.run_command("export", namespace_name, tmp_path / "output.jsonl")
    assert json.loads((tmp_path / "output.jsonl").read_text())["start"] == f"00:00:00.{fraction}"


def test_parquet_duration_keeps_its_days_and_sign(
    cluster: Cluster, namespace_name: str, tmp_path: Path
) -> None:
    durations = pyarrow.array([172_805_000_000, -1_500_000], pyarrow.time64("us"))
    table = pyarrow.table({"id": [1, 2], "duration": durations})
    pyarrow.parquet.write_table(table, tmp_path / "input.parquet")
    cluster.run_command("import", namespace_name, tmp_path / "input.parquet")
    cluster.run_command("export", namespace_name, tmp_path / "output.parquet")
    actual = pyarrow.parquet.read_table(tmp_path / "output.parquet")["duration"].to_pylist()
    assert actual == ["48:00:05", "-00:00:01.500"]


def test_parquet_page_checksums_are_verified(
    cluster: Cluster, namespace_name: str, tmp_path: Path
) -> None:
    path, table = tmp_path / "input.parquet", pyarrow.table({"id": [1], "text": ["original"]})
    pyarrow.parquet.write_table(table, path, compression="none", write_page_checksum=True)
    path.write_bytes(path.read_bytes().replace(b"original", b"modified"))
    with pytest.raises(subprocess.CalledProcessError):
        cluster.run_command("import", namespace_name, path)


def test_skipped_parquet_field_is_not_converted(
    cluster: Cluster, namespace_name: str, tmp_path: Path
) -> None:
    path = tmp_path / "input.parquet"
    table = pyarrow.table({"id": [1], "meta": [{"raw": float("nan"), "size": 2}]})
    pyarrow.parquet.write_table(table, path)
    cluster.run_command("import", namespace_name, path, "--skip-column=meta.raw")
    cluster.run_command("export", namespace_name, tmp_path / "output.jsonl")
    assert json.loads((tmp_path / "output.jsonl").read_text()) == {"id": 1, "meta.size": 2}


def test_readme_requests_work_as_written(cluster: Cluster) -> None:
    script = (REPOSITORY_ROOT / "crates/coldtier/src/dev/first_requests.sh").read_text()
    readme = (REPOSITORY_ROOT / "README.md").read_text()
    assert script in readme
    script = script.replace(DEFAULT_URL, cluster.node_urls[0])
    output = subprocess.run(
        ["sh", "-ec", script], check=True, capture_output=True, text=True
    ).stdout
    write_response, offset = json.JSONDecoder().raw_decode(output)
    assert write_response["rows_affected"] == 2
    assert [row["path"] for row in json.loads(output[offset:])["rows"]] == ["users.py"]

    [program] = re.findall(r"```python\n(.*?)```", readme, re.DOTALL)
    assert DEFAULT_URL in program
    program = program.replace(DEFAULT_URL, cluster.node_urls[0])
    assert "id=1" in subprocess.check_output([sys.executable, "-c", program], text=True)
