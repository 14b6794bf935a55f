#!/usr/bin/env python3
"""Measures regex, substring, phrase and listing queries on real source code, beside ripgrep.

The table and the checks are those of time_operators.py. The rows are the chunks.jsonl of a corpus,
with its vectors.npy or else random vectors. Repeated chunks differ by trailing line ends. ripgrep
counts the matching chunks of one cached file on one thread; its time excludes that of the same
command on an empty file.
"""

import base64
import hashlib
import itertools
import json
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
from query_scan import Json
from time_operators import build_argument_parser, measure_namespace, print_table

PATTERNS = [
    "spawn_blocking",
    "(?i)deadlock",
    r"fn poll_\w+\(",
    r"\bunsafe impl<.*> Send for",
    "TODO|FIXME|XXX",
    "no_such_identifier",
    r"\.unwrap\(\)",
    r"\w+\s*=\s*\w+\(",
    r"\b[0-9a-f]{40}\b",
    r"\d{4}-\d{2}-\d{2}",
]
PHRASES = ["pub fn", "is not a", "self self", "let mut buf"]


def read_corpus(directory: Path) -> tuple[list[Json], np.ndarray]:
    chunks = list(map(json.loads, (directory / "chunks.jsonl").read_bytes().splitlines()))
    if (directory / "vectors.npy").exists():
        return chunks, np.load(directory / "vectors.npy")
    return chunks, np.random.default_rng(0).standard_normal((len(chunks), 768), dtype=np.float32)


def create_rows(chunks: list[Json], vectors: np.ndarray, row_count: int) -> list[Json]:
    """Returns rows like those of examples/code-search."""
    encoded_vectors = [base64.b64encode(vector.tobytes()).decode() for vector in vectors]
    rows: list[Json] = []
    for index in range(row_count):
        copy_index, position = divmod(index, len(chunks))
        path = f"{copy_index}/{chunks[position]['path']}"
        chunk_index = rows[-1]["chunk_index"] + 1 if rows and rows[-1]["path"] == path else 0
        digest = hashlib.sha512(path.encode()).hexdigest()
        rows.append(
            {
                "id": f"{digest[:32]}-{chunk_index}",
                "vector": encoded_vectors[position],
                "path": path,
                "file_hash": digest[64:],
                "chunk_index": chunk_index,
                "text": chunks[position]["text"] + "\n" * copy_index,
            }
        )
    return rows


def list_queries(row: Json, has_patterns: bool) -> dict[str, Json]:
    filters: dict[str, list[Any]] = {}
    if has_patterns:
        filters = {f"`{pattern}`": ["text", "Regex", pattern] for pattern in PATTERNS}
        filters["glob `*spawn_blocking*`"] = ["text", "Glob", "*spawn_blocking*"]
        assignment = ["text", "Regex", r"\w+\s*=\s*\w+\("]
        filters["regex in one file"] = ["And", [assignment, ["path", "Eq", row["path"]]]]
    filters |= {f"phrase `{text}`": ["text", "ContainsTokenSequence", text] for text in PHRASES}
    page = {"rank_by": ["id", "asc"], "top_k": 10, "include_attributes": ["path", "text"]}
    shapes: dict[str, Json] = {
        "count": {"aggregate_by": {"count": ["Count"]}},
        "top 10": page,
        "top 1,000": page | {"top_k": 1000},
        "BM25": page | {"rank_by": ["text", "BM25", "blocking task on the runtime thread pool"]},
        "ANN": page | {"rank_by": ["vector", "ANN", row["vector"]]},
    }
    pairs = itertools.product(shapes.items(), filters.items())
    queries = {f"{a}, {b}": shape | {"filters": operand} for (a, shape), (b, operand) in pairs}
    queries["list files"] = page | {
        "filters": ["And", [["chunk_index", "Eq", 0], ["id", "Gt", ""]]],
        "top_k": 10_000,
        "include_attributes": ["path", "file_hash"],
    }
    return queries


def time_ripgrep(executable: str, pattern: str, path: str) -> float:
    """Returns the fastest of 25 runs, in milliseconds."""
    durations = []
    for _ in range(25):
        start_time = time.perf_counter()
        command = [executable, "--threads=1", "--null-data", "--count", "-e", pattern, path]
        result = subprocess.run(command, capture_output=True, check=False)
        durations.append(time.perf_counter() - start_time)
        assert result.returncode in (0, 1), result.stderr
    return 1000 * min(durations)


def measure_ripgrep(executable: str, rows: list[Json], labels: list[str]) -> list[str]:
    patterns_by_label = {f"count, `{pattern}`": pattern for pattern in PATTERNS}
    cells = dict.fromkeys(labels, "")
    with tempfile.NamedTemporaryFile() as file, tempfile.NamedTemporaryFile() as empty_file:
        Path(file.name).write_text("\0".join(row["text"] for row in rows))
        for label in cells.keys() & patterns_by_label:
            pattern = patterns_by_label[label]
            total, startup = (time_ripgrep(executable, pattern, f.name) for f in (file, empty_file))
            cells[label] = f"{total - startup:,.1f}"
    return list(cells.values())


def main() -> None:
    parser = build_argument_parser(__doc__, [50_000])
    parser.add_argument("--corpus", type=Path, required=True)
    parser.add_argument("--dimensions", type=int, default=768, help="truncates the vectors")
    parser.add_argument("--ripgrep", help="path of an rg executable")
    parser.add_argument("--no-patterns", action="store_true", help="declare only full_text_search")
    arguments = parser.parse_args()

    has_patterns = not arguments.no_patterns
    text = {"type": "string", "full_text_search": {"tokenizer": "code"}}
    schema = {
        "vector": {"type": f"[{arguments.dimensions}]f16", "ann": True},
        "file_hash": {"type": "string", "filterable": False},
        "text": text | {"regex": has_patterns, "glob": has_patterns},
    }
    chunks, vectors = read_corpus(arguments.corpus)
    for row_count in arguments.rows:
        name = f"bench-{'patterns' if has_patterns else 'phrases'}-{row_count}"
        rows = create_rows(chunks, vectors[:, : arguments.dimensions], row_count)
        queries = list_queries(rows[row_count // 2], has_patterns)
        columns = measure_namespace(arguments, name, schema, rows, queries)
        if arguments.ripgrep:
            columns["ripgrep ms"] = measure_ripgrep(arguments.ripgrep, rows, columns[name])
        print_table(columns)


if __name__ == "__main__":
    main()
