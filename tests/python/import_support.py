"""A pytest plugin whose fixture runs `coldtier import` into one namespace. PYTEST_DONT_REWRITE"""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pyarrow
import pyarrow.parquet
import pytest
from conftest import BINARY, Cluster
from turbopuffer import NotFoundError
from turbopuffer.lib.namespace import Namespace

Rows = list[dict[str, Any]]


@dataclass(frozen=True)
class Importer:
    url: str
    namespace: Namespace
    namespace_name: str
    directory: Path

    def run_import(self, rows: Rows | pyarrow.Table, *options: str) -> tuple[int, str]:
        """Imports each row with a write of its own. JSON Lines arrive on standard input."""
        path, text = str(self.directory / "rows.parquet"), ""
        if isinstance(rows, list):
            path, text = "-", "\n".join(json.dumps({"id": id} | row) for id, row in enumerate(rows))
        else:
            pyarrow.parquet.write_table(rows.append_column("id", [range(len(rows))]), path)
        return self.import_file(path, *options, "--batch-size=1", text=text)

    def import_file(self, path: str | Path, *options: str, text: str = "") -> tuple[int, str]:
        command = [str(BINARY), "import", self.namespace_name, str(path), f"--url={self.url}"]
        result = subprocess.run([*command, *options], input=text, capture_output=True, text=True)
        return result.returncode, result.stderr

    def export_rows(self) -> Rows:
        command = [str(BINARY), "export", self.namespace_name, f"--url={self.url}"]
        return [json.loads(line) for line in subprocess.check_output(command).splitlines()]

    def import_column(
        self, rows: Rows | pyarrow.Table, name: str, *options: str
    ) -> tuple[str, Any]:
        """Returns the stored type and values of the attribute `name`."""
        exit_status, messages = self.run_import(rows, *options)
        assert exit_status == 0, messages
        values = [row.get(name) for row in self.export_rows()]
        return str(self.namespace.schema()[name].type), values

    def get_refusal(self, rows: Rows | pyarrow.Table, *options: str) -> str:
        exit_status, messages = self.run_import(rows, *options)
        assert exit_status == 1, messages
        with pytest.raises(NotFoundError):
            self.namespace.schema()
        return messages


@pytest.fixture
def importer(
    cluster: Cluster, namespace: Namespace, namespace_name: str, tmp_path: Path
) -> Importer:
    return Importer(cluster.node_urls[0], namespace, namespace_name, tmp_path)
