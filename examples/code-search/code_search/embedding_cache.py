"""Keeps embeddings on disk, so that edits, branches and worktrees share their unchanged chunks."""

import hashlib
import sqlite3
from array import array
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

EmbedTexts = Callable[[list[str]], list[list[float]]]

# About 400 MB at 384 dimensions. The oldest entries are evicted first.
ENTRY_COUNT_MAX = 200_000


class EmbeddingCache:
    def __init__(self, path: Path, embed_missing_texts: EmbedTexts) -> None:
        """`path` is an SQLite file that belongs to the model of `embed_missing_texts`."""
        self.path = path
        self.embed_missing_texts = embed_missing_texts

    def embed_texts(self, texts: list[str]) -> list[list[float]]:
        """A cache that fails costs only time."""
        vectors: dict[str, list[float]] = {text: [] for text in texts}
        with suppress(sqlite3.Error, OSError), self.open_database() as database:
            vectors = {text: read_vector(database, text) for text in texts}
        if missing_texts := [text for text, vector in vectors.items() if not vector]:
            new_vectors = self.embed_missing_texts(missing_texts)
            vectors.update(zip(missing_texts, new_vectors, strict=True))
            with suppress(sqlite3.Error, OSError), self.open_database() as database:
                store_vectors(database, {text: vectors[text] for text in missing_texts})
        return [vectors[text] for text in texts]

    @contextmanager
    def open_database(self) -> Iterator[sqlite3.Connection]:
        """Opens one transaction, and removes the file if it is damaged."""
        self.path.parent.mkdir(parents=True, exist_ok=True)
        statement = "CREATE TABLE IF NOT EXISTS vectors (hash BLOB UNIQUE, vector BLOB)"
        try:
            with closing(sqlite3.connect(self.path)) as database, database:
                database.execute(statement)
                yield database
        except sqlite3.DatabaseError as error:
            if error.sqlite_errorname.startswith(("SQLITE_CORRUPT", "SQLITE_NOTADB")):
                self.path.unlink(missing_ok=True)
            raise


def read_vector(database: sqlite3.Connection, text: str) -> list[float]:
    """Returns an empty list if `text` is not cached."""
    query = "SELECT vector FROM vectors WHERE hash = ?"
    row = database.execute(query, [compute_hash(text)]).fetchone()
    return array("f", row[0]).tolist() if row else []


def store_vectors(database: sqlite3.Connection, vectors: dict[str, list[float]]) -> None:
    rows = [(compute_hash(text), array("f", vector)) for text, vector in vectors.items()]
    database.executemany("INSERT OR IGNORE INTO vectors VALUES (?, ?)", rows)
    database.execute(
        "DELETE FROM vectors WHERE rowid <= (SELECT max(rowid) FROM vectors) - ?", [ENTRY_COUNT_MAX]
    )


def compute_hash(text: str) -> bytes:
    return hashlib.sha256(text.encode()).digest()
