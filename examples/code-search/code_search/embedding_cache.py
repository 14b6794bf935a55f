"""Keeps embeddings on disk, so that edits, branches and worktrees share their unchanged chunks."""

import hashlib
import sqlite3
from array import array
from collections.abc import Callable
from pathlib import Path

EmbedTexts = Callable[[list[str]], list[list[float]]]

# About 400 MB at 384 dimensions. The oldest entries are evicted first.
ENTRY_COUNT_MAX = 200_000


class EmbeddingCache:
    def __init__(self, path: Path, embed_missing_texts: EmbedTexts) -> None:
        """`path` is an SQLite file that belongs to the model of `embed_missing_texts`."""
        path.parent.mkdir(parents=True, exist_ok=True)
        self.embed_missing_texts = embed_missing_texts
        self.database = sqlite3.connect(path)
        self.database.execute("CREATE TABLE IF NOT EXISTS vectors (hash BLOB UNIQUE, vector BLOB)")

    def embed_texts(self, texts: list[str]) -> list[list[float]]:
        vectors = {text: self.read_vector(text) for text in texts}
        if missing_texts := [text for text, vector in vectors.items() if not vector]:
            new_vectors = self.embed_missing_texts(missing_texts)
            vectors.update(zip(missing_texts, new_vectors, strict=True))
            self.store_vectors({text: vectors[text] for text in missing_texts})
        return [vectors[text] for text in texts]

    def read_vector(self, text: str) -> list[float]:
        """Returns an empty list if `text` is not cached."""
        query = "SELECT vector FROM vectors WHERE hash = ?"
        row = self.database.execute(query, [compute_hash(text)]).fetchone()
        return array("f", row[0]).tolist() if row else []

    def store_vectors(self, vectors: dict[str, list[float]]) -> None:
        rows = [(compute_hash(text), array("f", vector)) for text, vector in vectors.items()]
        with self.database:
            self.database.executemany("INSERT OR IGNORE INTO vectors VALUES (?, ?)", rows)
            self.database.execute(
                "DELETE FROM vectors WHERE rowid <= (SELECT max(rowid) FROM vectors) - ?",
                [ENTRY_COUNT_MAX],
            )


def compute_hash(text: str) -> bytes:
    return hashlib.sha256(text.encode()).digest()
