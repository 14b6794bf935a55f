"""Reads the source files of a git checkout and splits them into chunks."""

import hashlib
import os
import re
import secrets
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

# Larger files are usually generated or data.
FILE_BYTES_MAX = 512 * 1024
# About the 256 tokens that the model reads.
CHUNK_CHARACTERS_MAX = 800
# From this length on, a chunk ends at the next paragraph.
CHUNK_CHARACTERS_MIN = 400
# In a git hook, these describe the outer repository.
REPOSITORY_VARIABLES = ("GIT_DIR", "GIT_COMMON_DIR", "GIT_INDEX_FILE", "GIT_WORK_TREE")
CLONE_ID_SETTING = "code-search.cloneId"


class CheckoutError(Exception):
    """A git command failed, or a path is outside the checkout."""


@dataclass(frozen=True)
class Chunk:
    start_line: int
    text: str

    def select_excerpt(self, question: str, line_count: int) -> "Chunk":
        """Returns `line_count` lines, from the first one that best matches `question`."""
        # Longer words count for more, and a word's first letters stand in for its stem.
        stems = {word[:6] for word in re.findall(r"[^\W_]{3,}", question.lower())}
        lines = self.text.split("\n")
        scores = [sum(len(stem) for stem in stems if stem in line.lower()) for line in lines]
        offset = scores.index(max(scores))
        return Chunk(
            self.start_line + offset, "\n".join(lines[offset : offset + line_count]).rstrip()
        )


@dataclass(frozen=True)
class SourceFile:
    path: str
    text: str

    def compute_hash(self) -> str:
        return hashlib.sha256(self.text.encode()).hexdigest()

    def split_into_chunks(self) -> list[Chunk]:
        """Returns runs of whole lines that together hold every line that is not blank."""
        runs: list[tuple[int, list[str]]] = []
        length, follows_blank_line = 0, False
        # `splitlines` would also split at form feeds, which editors do not count as lines.
        for line_number, line in enumerate(self.text.split("\n"), 1):
            is_blank = not line.strip()
            is_full = length + len(line) > CHUNK_CHARACTERS_MAX
            starts_paragraph = follows_blank_line and length >= CHUNK_CHARACTERS_MIN
            if not is_blank and (not runs or is_full or starts_paragraph):
                runs.append((line_number, []))
                length = 0
            if runs:
                runs[-1][1].append(line.rstrip())
            length, follows_blank_line = length + len(line) + 1, is_blank
        return [Chunk(start_line, "\n".join(lines).rstrip()) for start_line, lines in runs]


def find_checkout_root(directory: Path) -> Path:
    return Path(run_git(directory, "rev-parse", "--show-toplevel").rstrip("\n"))


def get_or_create_clone_id(root: Path) -> str:
    """Returns a random id from the repository's local configuration, which no clone inherits."""
    options = ["config", "--local"]
    clone_id = run_git(root, *options, "--default=", "--get", CLONE_ID_SETTING).strip()
    if not clone_id:
        clone_id = secrets.token_hex(16)
        run_git(root, *options, CLONE_ID_SETTING, clone_id)
    return clone_id


def resolve_path(root: Path, directory: Path, path: str) -> str | None:
    """Converts `path`, which starts at `directory`, to a glob from `root`; `None` for `root`."""
    resolved_path = (directory / path).resolve()
    if not resolved_path.is_relative_to(root):
        raise CheckoutError(f"path {resolved_path} is outside the checkout {root}")
    if resolved_path == root:
        return None
    # An existing name such as `app/[id]` is literal.
    literal_path = next(path for path in [resolved_path, *resolved_path.parents] if path.exists())
    prefix = re.sub(r"[][*?{}\\]", r"\\\g<0>", literal_path.relative_to(root).as_posix())
    glob = (prefix / resolved_path.relative_to(literal_path)).as_posix()
    # A byte that is not UTF-8 is a surrogate here, and `\xNN` in a stored path.
    return re.sub("[\udc80-\udcff]", lambda match: rf"\\x{os.fsencode(match[0]).hex()}", glob)


def read_source_files(root: Path) -> Iterator[SourceFile]:
    """Yields the text files that git does not ignore, as they are on disk."""
    return filter(None, (read_source_file(root, path) for path in sorted(list_paths(root))))


def read_edited_files(root: Path, commit: str) -> Iterator[SourceFile]:
    """Yields the files that differ from `commit`.

    A file of `commit` that is now deleted, ignored or skipped has no text.
    """

    def list_changes(diff_filter: str) -> set[str]:
        options = ["-z", "--name-only", "--no-renames", f"--diff-filter={diff_filter}"]
        return set(run_git(root, "diff", *options, commit, "--").split("\0"))

    added_paths, committed_paths = list_changes("A"), list_changes("a")
    untracked = run_git(root, "ls-files", "-z", "--others", "--exclude-standard").split("\0")
    readable_paths = set(list_paths(root))
    for path in sorted(filter(None, added_paths.union(committed_paths, untracked))):
        if path in readable_paths and (file := read_source_file(root, path)):
            yield file
        elif path in committed_paths:
            yield SourceFile(escape_path(path), "")


def list_paths(root: Path, is_in_submodule: bool = False) -> Iterator[str]:
    """Yields the paths that git does not ignore, also in submodules."""
    options = ["-z", "--deduplicate", "--cached", "--others", "--exclude-standard"]
    listing = run_git(root, "ls-files", *options, is_in_submodule=is_in_submodule)
    for path in filter(None, listing.split("\0")):
        # Git lists a nested repository that is no submodule with a final slash.
        is_submodule = not path.endswith("/") and (root / path / ".git").exists()
        if is_submodule and not has_link(root, path):
            inner_paths = list_paths(root / path, is_in_submodule=True)
            yield from (f"{path}/{inner_path}" for inner_path in inner_paths)
        else:
            yield path


def has_link(root: Path, path: str) -> bool:
    return any((root / prefix).is_symlink() for prefix in [Path(path), *Path(path).parents[:-1]])


def escape_path(path: str) -> str:
    return os.fsencode(path).decode(errors="backslashreplace")


def unescape_path(path: str) -> str:
    """Returns the name on disk of a `SourceFile.path` whose bytes are not UTF-8."""
    escapes = re.compile(rb"\\x([89a-f][0-9a-f])")
    return os.fsdecode(escapes.sub(lambda match: bytes([int(match[1], 16)]), path.encode()))


def read_source_file(root: Path, path: str) -> SourceFile | None:
    """Returns `None` if `path` is absent, behind a link, too large, blank or binary."""
    file = root / path
    if has_link(root, path) or not file.is_file() or file.stat().st_size > FILE_BYTES_MAX:
        return None
    text = file.read_bytes().decode("utf-8-sig", errors="replace")
    if not text.strip() or "\0" in text:
        return None
    return SourceFile(escape_path(path), text)


def has_explicit_root() -> bool:
    """Reports whether the environment, or the repository that it names, sets the root."""
    command = ["git", "config", "core.worktree"]
    # A linked worktree has a `commondir`, and ignores the shared setting.
    return "GIT_WORK_TREE" in os.environ or (
        "GIT_DIR" in os.environ
        and not Path(os.environ["GIT_DIR"], "commondir").exists()
        and subprocess.run(command, capture_output=True).returncode == 0
    )


def run_git(directory: Path, *arguments: str, is_in_submodule: bool = False) -> str:
    # With GIT_DIR alone, git would take `directory` as the root of the checkout.
    ignored_names = () if not is_in_submodule and has_explicit_root() else REPOSITORY_VARIABLES
    environment = {name: value for name, value in os.environ.items() if name not in ignored_names}
    # Their relative paths start at the working directory, not at `directory`.
    for name in environment.keys() & REPOSITORY_VARIABLES:
        environment[name] = os.path.abspath(environment[name])
    result = subprocess.run(
        ["git", "-C", directory, *arguments], capture_output=True, env=environment
    )
    if result.returncode != 0:
        cause = os.fsdecode(result.stderr).strip()
        raise CheckoutError(f"cannot read a git checkout at {directory.resolve()}: {cause}")
    return os.fsdecode(result.stdout)
