"""`export` in restricted environments, and restores that change the schema."""

import ctypes
import fcntl
import json
import os
import stat
import subprocess
from pathlib import Path
from typing import Any

import pytest
from conftest import BINARY, Cluster
from turbopuffer.lib.namespace import Namespace

PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH = 24, 1, 2


def enforce_file_permissions() -> None:
    """Subjects the next program of this process to file modes, also if it runs as root."""
    if os.geteuid() == 0:
        for capability in (CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH):
            ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, ctypes.c_ulong(capability))


@pytest.fixture
def export_command(
    cluster: Cluster, namespace: Namespace, namespace_name: str, tmp_path: Path
) -> list[str | Path]:
    namespace.write(upsert_rows=[{"id": 1}])
    return [
        BINARY,
        "export",
        namespace_name,
        tmp_path / "rows.jsonl",
        "--url",
        cluster.node_urls[0],
    ]


def test_export_replaces_a_read_only_file_after_a_killed_export(
    export_command: list[str | Path], tmp_path: Path
) -> None:
    path = tmp_path / "rows.jsonl"
    path.touch(0o400)
    with (tmp_path / "schema.json.partial").open("w") as schema_file:
        fcntl.flock(schema_file, fcntl.LOCK_EX)
        command = [*export_command, "--schema-output", tmp_path / "schema.json"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            assert process.stderr is not None
            message = process.stderr.readline()
            process.kill()
    assert "Waiting for another export" in message
    subprocess.run(export_command, check=True, preexec_fn=enforce_file_permissions)
    assert (path.read_text(), stat.S_IMODE(path.stat().st_mode)) == ('{"id":1}\n', 0o400)


def test_export_to_an_unreadable_directory_succeeds(
    export_command: list[str | Path], tmp_path: Path
) -> None:
    tmp_path.chmod(0o300)
    result = subprocess.run(export_command, preexec_fn=enforce_file_permissions)
    tmp_path.chmod(0o700)
    assert (result.returncode, (tmp_path / "rows.jsonl").read_text()) == (0, '{"id":1}\n')


def test_export_and_import_succeed_if_standard_error_fails(
    export_command: list[str | Path],
) -> None:
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "w") as log:
        for name in ["export", "import"]:
            subprocess.run([BINARY, name, *export_command[2:]], check=True, stderr=log)


def test_restore_changes_types_and_the_metric(
    cluster: Cluster, namespace: Namespace, namespace_name: str, tmp_path: Path
) -> None:
    lists = {name: [0.5, 1] for name in ["vector", "weights", "embedding"]}
    row: Any = {"id": 1, "data": "AAAA", "time": "2024-01-02T00:00:00Z", "size": 1, **lists}
    namespace.write(
        upsert_rows=[row],
        distance_metric="cosine_distance",
        schema={
            "weights": {"type": "[2]f32", "ann": True},
            "time": {"type": "string", "full_text_search": True},
            "size": {"type": "int", "filterable": False},
        },
    )
    vector = {"type": "[2]f16", "ann": {"distance_metric": "euclidean_squared"}}
    expected: dict[str, Any] = {
        "id": {"type": "uint"},
        "vector": vector,
        "embedding": vector,
        "weights": {"type": "[]float", "filterable": True},
        "data": {"type": "bytes", "filterable": False},
        "time": {"type": "datetime", "filterable": True},
        "size": {"type": "float", "filterable": False},
    }
    types = json.dumps({name: settings["type"] for name, settings in expected.items()})
    name, path, schema_path = f"{namespace_name}-2", tmp_path / "a.parquet", tmp_path / "a.json"
    cluster.run_command("export", namespace_name, path)
    options = [f"--schema={types}", "--distance-metric=euclidean_squared"]
    cluster.run_command("import", name, path, *options)
    cluster.run_command("export", name, path, "--schema-output", schema_path)
    assert json.loads(schema_path.read_text()) == expected
