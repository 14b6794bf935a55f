"""Keeps a namespace equal to a checkout, and searches it. The namespace is the only state."""

import hashlib
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from turbopuffer import NotFoundError, Turbopuffer
from turbopuffer.lib.namespace import Namespace
from turbopuffer.types import NamespaceMultiQueryResponse

from code_search.checkout import Chunk, SourceFile, read_source_file, unescape_path
from code_search.embedding_cache import EmbedTexts

PAGE_ROW_COUNT = 10_000
# A few seconds of embedding for each write, so that progress is visible and kept.
BATCH_CHARACTERS = 150_000
# Rank fusion rewards rows that both searches return, so each goes deeper than the answer.
CANDIDATE_COUNT = 50
TEXT_OPTIONS = {"tokenizer": "code", "stemming": True, "remove_stopwords": True}
SCHEMA: Any = {
    "text": {"type": "string", "full_text_search": TEXT_OPTIONS},
    "file_hash": {"type": "string", "filterable": False},
}


@dataclass(frozen=True)
class Changes:
    changed_files: list[SourceFile]
    deleted_paths: list[str]
    unchanged_count: int


@dataclass(frozen=True)
class Match:
    # `None` in a search of one namespace.
    namespace: str | None
    path: str
    file_hash: str
    chunk: Chunk

    def is_current(self, root: Path) -> bool:
        """Reports whether the file in the checkout at `root` is the one that was synced."""
        files = (read_source_file(root, path) for path in {self.path, unescape_path(self.path)})
        return any(file and file.compute_hash() == self.file_hash for file in files)


@dataclass(frozen=True)
class Scope:
    """The namespaces of a search that reads several."""

    client: Turbopuffer
    name: str
    # The namespace `name` is an overlay of this one.
    base: str | None
    others: tuple[str, ...]

    def list_targets(self) -> list[Any]:
        overlay = {"namespace": self.name, "shadow_by": "path", "tombstone_attribute": "is_deleted"}
        return [
            {"namespace": self.base, "overlay": overlay} if self.base else self.name,
            *self.others,
        ]


@dataclass(frozen=True)
class Answer:
    matches: list[Match]
    search_seconds: float
    cache_temperature: str


def create_overlay(namespace: Namespace, base: Namespace) -> None:
    """Declares every attribute that a search names, since an overlay may have no row with it."""
    base_schema = base.schema()
    types = {name: {"type": config.type} for name, config in base_schema.items()}
    schema = types | SCHEMA | {"is_deleted": {"type": "bool"}}
    # A base of an earlier release has other full-text options, which BM25 needs in both.
    schema["text"] = base_schema["text"].to_dict(exclude_none=True, warnings=False)
    schema["vector"]["ann"] = True
    extra_body = {"create_namespace": True}
    namespace.write(schema=schema, distance_metric="cosine_distance", extra_body=extra_body)


def find_changes(namespace: Namespace, files: Iterable[SourceFile]) -> Changes:
    stored_hashes = dict(read_file_hashes(namespace))
    changed_files, unchanged_count = [], 0
    for file in files:
        if stored_hashes.pop(file.path, None) == file.compute_hash():
            unchanged_count += 1
        else:
            changed_files.append(file)
    return Changes(changed_files, list(stored_hashes), unchanged_count)


def read_file_hashes(namespace: Namespace) -> Iterator[tuple[str, str]]:
    """Yields the path and hash of each stored file, from its first chunk."""
    last_id = ""
    while True:
        filters: Any = ("And", [("chunk_index", "Eq", 0), ("id", "Gt", last_id)])
        try:
            response = namespace.query(
                rank_by=("id", "asc"),
                filters=filters,
                top_k=PAGE_ROW_COUNT,
                include_attributes=["path", "file_hash"],
            )
        except NotFoundError:
            return
        rows = response.rows or []
        yield from ((str(row["path"]), str(row["file_hash"])) for row in rows)
        if len(rows) < PAGE_ROW_COUNT:
            return
        last_id = str(rows[-1].id)


def apply_changes(
    namespace: Namespace,
    changes: Changes,
    embed_texts: EmbedTexts,
    report_progress: Callable[[int], object],
) -> None:
    """Replaces each file in one atomic write, so an interrupted sync can be resumed.

    `report_progress` receives the number of files in each write.
    """
    for start in range(0, len(changes.deleted_paths), PAGE_ROW_COUNT):
        paths = changes.deleted_paths[start : start + PAGE_ROW_COUNT]
        namespace.write(delete_by_filter=("path", "In", paths))
    for files in group_files(changes.changed_files):
        rows = [row for file in files for row in build_rows(file)]
        vectors = embed_texts([f"{row['path']}\n{row['text']}" for row in rows])
        rows = [row | {"vector": vector} for row, vector in zip(rows, vectors, strict=True)]
        tombstones = [build_tombstone(file) for file in files if not file.text]
        namespace.write(
            # The filter applies first, and removes the chunks of the files' earlier versions.
            delete_by_filter=("path", "In", [file.path for file in files]),
            upsert_rows=rows + tombstones,
            distance_metric="cosine_distance",
            schema=SCHEMA,
            extra_body={"allow_missing_vectors": bool(tombstones)},
        )
        report_progress(len(files))


def group_files(files: list[SourceFile]) -> Iterator[list[SourceFile]]:
    batch, character_count = [], 0
    for file in files:
        batch.append(file)
        character_count += len(file.text)
        if character_count >= BATCH_CHARACTERS:
            yield batch
            batch, character_count = [], 0
    if batch:
        yield batch


def build_row(path: str, file_hash: str, chunk_index: int) -> dict[str, Any]:
    row_id = f"{hashlib.sha256(path.encode()).hexdigest()[:32]}-{chunk_index}"
    return {"id": row_id, "path": path, "file_hash": file_hash, "chunk_index": chunk_index}


def build_rows(file: SourceFile) -> list[Any]:
    file_hash = file.compute_hash()
    return [
        build_row(file.path, file_hash, chunk_index)
        | {"start_line": chunk.start_line, "text": chunk.text}
        for chunk_index, chunk in enumerate(file.split_into_chunks())
    ]


def build_tombstone(file: SourceFile) -> Any:
    """Returns the row of an overlay that hides `file` in its base."""
    return build_row(file.path, file.compute_hash(), 0) | {"is_deleted": True}


def search_chunks(
    namespace: Namespace,
    question: str,
    vector: list[float],
    top_k: int,
    path: str | None = None,
    scope: Scope | None = None,
) -> Answer:
    """Runs a vector and a keyword search on one snapshot of each namespace, and fuses them.

    `path` is a glob that must match a file's path or one of its directories.
    """
    patterns = [path, f"{path}/*"] if path else []
    options: Any = {
        "top_k": max(top_k, CANDIDATE_COUNT),
        "filters": ("Or", [("path", "Glob", pattern) for pattern in patterns]) if path else None,
        "include_attributes": ["path", "file_hash", "start_line", "text"],
    }
    rankings = [("vector", "ANN", vector), ("text", "BM25", question)]
    queries: Any = [options | {"rank_by": ranking} for ranking in rankings]
    start_time = time.perf_counter()
    if scope and (scope.base or scope.others):
        # The SDK has no method for this route.
        body = {"queries": queries, "rerank_by": ["RRF"], "limit": top_k}
        body["namespaces"] = scope.list_targets()
        response = scope.client.post("/v2/query", body=body, cast_to=NamespaceMultiQueryResponse)
    else:
        response = namespace.multi_query(queries=queries, rerank_by=("RRF",), limit=top_k)
    search_seconds = time.perf_counter() - start_time
    rows: list[Any] = response.results[0].rows or []
    matches = [
        Match(
            getattr(row, "$namespace", None),
            row["path"],
            row["file_hash"],
            Chunk(row["start_line"], row["text"]),
        )
        for row in rows
    ]
    return Answer(matches, search_seconds, response.performance.cache_temperature)
