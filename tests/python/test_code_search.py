"""`examples/code-search`, with hashed words in place of the model."""

import os
import re
import sys
import zlib
from pathlib import Path
from typing import Any
from unittest.mock import Mock, call

import pytest
from code_search import checkout, embedding_cache, index
from conftest import Cluster
from turbopuffer.lib.namespace import Namespace


def embed_texts(texts: list[str]) -> list[list[float]]:
    vectors = [[0.0] * 64 for _ in texts]
    for vector, text in zip(vectors, texts, strict=True):
        for word in re.findall("[a-z]+", text):
            vector[zlib.crc32(word.encode()) % len(vector)] += 1
    return vectors


def sync_checkout(namespace: Namespace, root: Path) -> tuple[list[str], list[str]]:
    """Returns the uploaded and the deleted paths."""
    changes = index.find_changes(namespace, checkout.read_source_files(root))
    index.apply_changes(namespace, changes, embed_texts, lambda file_count: None)
    return [file.path for file in changes.changed_files], sorted(changes.deleted_paths)


def find_matches(namespace: Namespace, question: str, path: str | None = None) -> list[index.Match]:
    return index.search_chunks(namespace, question, embed_texts([question])[0], 100, path).matches


def list_locations(namespace: Namespace, question: str, path: str | None = None) -> list[str]:
    matches = find_matches(namespace, question, path)
    return [f"{match.path}:{match.chunk.start_line}" for match in matches]


def test_sync_uploads_only_changes(
    namespace: Namespace, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(index, "PAGE_ROW_COUNT", 2)
    monkeypatch.setattr(index, "BATCH_CHARACTERS", 100)
    contents = {
        "emptied.py": "import os\n",
        "src/größe.py": "def get_size(file)\n",
        "http.py": "# header\n" * 50 + "\ndef parse_response(body)\n",
        "image.png": "\0binary",
        "removed.py": "def close_socket()\n",
    }
    (tmp_path / "src").mkdir()
    for path, text in contents.items():
        (tmp_path / path).write_text(text)
    (tmp_path / "link.py").symlink_to("http.py")
    checkout.run_git(tmp_path, "init")
    checkout.run_git(tmp_path, "add", "http.py", "link.py", "removed.py")
    (tmp_path / ".gitignore").write_text(".gitignore\nignored.py\n")
    (tmp_path / "ignored.py").write_text("import sys\n")
    uploaded_paths = ["emptied.py", "http.py", "removed.py", "src/größe.py"]
    assert sync_checkout(namespace, tmp_path) == (uploaded_paths, [])
    assert sync_checkout(namespace, tmp_path) == ([], [])
    assert list_locations(namespace, "parse the response")[0] == "http.py:52"

    (tmp_path / "emptied.py").write_text("")
    (tmp_path / "http.py").write_text("def parse_response(body)\n")
    (tmp_path / "removed.py").unlink()
    matches = find_matches(namespace, "def")
    assert [match.path for match in matches if match.is_current(tmp_path)] == ["src/größe.py"]
    assert sync_checkout(namespace, tmp_path) == (["http.py"], ["emptied.py", "removed.py"])
    assert list_locations(namespace, "parse the response") == ["http.py:1", "src/größe.py:1"]
    for path in ["src", "src/größe.py", "*e.py"]:
        assert list_locations(namespace, "parse the response", path) == ["src/größe.py:1"]


def test_sync_has_submodules_and_any_name_but_nothing_behind_a_link(
    namespace: Namespace, tmp_path: Path
) -> None:
    root = tmp_path / "checkout"
    for path in ["config/key.py", "library/util.py", os.fsdecode(b"caf\xe9.py")]:
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).write_text("text")
    commit = ["-c", "user.name=a", "-c", "user.email=a@example.invalid", "commit", "--message=a"]
    for directory in [root / "library", root]:
        for arguments in (["init"], ["add", "--all"], commit):
            checkout.run_git(directory, *arguments)
    (root / "config").rename(tmp_path / "external")
    (root / "config").symlink_to(tmp_path / "external")
    assert sync_checkout(namespace, root) == ([r"caf\xe9.py", "library/util.py"], [])
    assert [match.is_current(root) for match in find_matches(namespace, "text")] == [True, True]


def test_submodule_is_listed_in_a_git_hook(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    commit = ["-c", "user.name=a", "-c", "user.email=a@example.invalid", "commit", "--message=a"]
    for path in [tmp_path / "library/util.py", tmp_path / "main.py"]:
        path.parent.mkdir(exist_ok=True)
        path.write_text("text")
        for arguments in (["init"], ["add", "--all"], commit):
            checkout.run_git(path.parent, *arguments)
    git_directory = tmp_path / ".git"
    monkeypatch.setenv("GIT_DIR", str(git_directory))
    monkeypatch.setenv("GIT_INDEX_FILE", str(git_directory / "index"))
    assert sorted(checkout.list_paths(tmp_path)) == ["library/util.py", "main.py"]


@pytest.mark.parametrize("is_submodule", [False, True])
def test_root_of_a_linked_worktree_is_found_in_a_git_hook(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_submodule: bool
) -> None:
    commit = ["-c", "user.name=a", "-c", "user.email=a@example.invalid", "commit", "--message=a"]
    for arguments in (["init"], [*commit, "--allow-empty"], ["worktree", "add", "linked"]):
        checkout.run_git(tmp_path, *arguments)
    (tmp_path / "linked/src").mkdir()
    if is_submodule:
        checkout.run_git(tmp_path, "config", "core.worktree", str(tmp_path))
    monkeypatch.setenv("GIT_DIR", str(tmp_path / ".git/worktrees/linked"))
    assert checkout.find_checkout_root(tmp_path / "linked/src") == tmp_path / "linked"


def test_configured_worktree_is_found_in_a_git_hook(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "files").mkdir()
    checkout.run_git(tmp_path, "init", "repository")
    checkout.run_git(tmp_path / "repository", "config", "core.worktree", str(tmp_path / "files"))
    monkeypatch.setenv("GIT_DIR", str(tmp_path / "repository/.git"))
    assert checkout.find_checkout_root(tmp_path / "files") == tmp_path / "files"


def test_path_that_is_not_utf8_selects_its_files(namespace: Namespace, tmp_path: Path) -> None:
    name = os.fsdecode(b"caf\xe9")
    (tmp_path / name).mkdir()
    for path in [f"{name}/menu.py", "main.py"]:
        (tmp_path / path).write_text("text")
    checkout.run_git(tmp_path, "init")
    sync_checkout(namespace, tmp_path)
    for path in [name, f"{name}*/*.py"]:
        glob = checkout.resolve_path(tmp_path, tmp_path, path)
        assert list_locations(namespace, "text", glob) == [r"caf\xe9/menu.py:1"]


def test_sync_deletes_more_files_than_one_filter_lists(namespace: Namespace) -> None:
    paths = [f"{number}.js" for number in range(100_001)]
    uploads = index.Changes([checkout.SourceFile(paths[-1], "text")], [], 0)
    for changes in [uploads, index.Changes([], paths, 0)]:
        index.apply_changes(namespace, changes, embed_texts, lambda file_count: None)
    assert find_matches(namespace, "text") == []


def test_cache_is_recreated_after_deletion_or_damage(tmp_path: Path) -> None:
    path, model = tmp_path / "vectors.sqlite", Mock(side_effect=embed_texts)
    cache = embedding_cache.EmbeddingCache(path, model)
    cache.embed_texts(["a"])
    path.unlink()
    assert cache.embed_texts(["b"]) == embed_texts(["b"])
    path.write_bytes(path.read_bytes()[:5000])
    assert cache.embed_texts(["c"]) == cache.embed_texts(["c"]) == embed_texts(["c"])
    assert model.mock_calls == [call(["a"]), call(["b"]), call(["c"])]


def test_path_starts_at_the_working_directory(tmp_path: Path) -> None:
    root = tmp_path.resolve()
    for path, expected in [("a/", "src/a"), (".", "src"), ("../*.py", "*.py"), ("..", None)]:
        assert checkout.resolve_path(root, root / "src", path) == expected
    (root / "[id]").mkdir()
    assert checkout.resolve_path(root, root, "[id]") == r"\[id\]"
    assert checkout.resolve_path(root, root / "[id]", "*.tsx") == r"\[id\]/*.tsx"
    with pytest.raises(checkout.CheckoutError, match="outside the checkout"):
        checkout.resolve_path(root, root, "..")


def test_cache_embeds_only_new_and_evicted_texts(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(embedding_cache, "ENTRY_COUNT_MAX", 2)
    model = Mock(side_effect=embed_texts)
    for texts in [["a", "b", "a"], ["b", "a"], ["b", "c"], ["a", "b", "c"]]:
        cache = embedding_cache.EmbeddingCache(tmp_path / "cache/vectors.sqlite", model)
        assert cache.embed_texts(texts) == embed_texts(texts)
    assert model.mock_calls == [call(["a", "b"]), call(["c"]), call(["a"])]


@pytest.mark.parametrize("newline", ["\n", "\r\n"])
def test_chunks_keep_every_line_at_its_number(newline: str) -> None:
    lines = ["x" * (number * 37 % 900) if number % 4 else "\f" for number in range(200)]
    numbered_lines = [
        (line_number, line)
        for chunk in checkout.SourceFile("a.py", newline.join(lines)).split_into_chunks()
        for line_number, line in enumerate(chunk.text.split("\n"), chunk.start_line)
        if line
    ]
    assert numbered_lines == [item for item in enumerate(lines, 1) if item[1].strip()]


def test_excerpt_starts_at_the_best_line() -> None:
    chunk = checkout.Chunk(
        10, "import the_socket\ndef parseResponse(body):\n    return body\n# end"
    )
    expected = checkout.Chunk(11, "def parseResponse(body):\n    return body")
    assert chunk.select_excerpt("the responses", 2) == expected
    assert chunk.select_excerpt("?", 1) == checkout.Chunk(10, "import the_socket")


def test_edits_are_searched_with_the_current_base_and_other_repositories(
    cluster: Cluster, namespace_name: str, tmp_path: Path
) -> None:
    client = cluster.create_client()
    base_name, other_name = f"{namespace_name}-main", f"{namespace_name}-other"
    namespace, base, other = map(client.namespace, [namespace_name, base_name, other_name])
    for path in ["edited.py", "kept.py", "removed.py"]:
        (tmp_path / path).write_text("def close_socket()")
    commit = ["-c", "user.name=a", "-c", "user.email=a@example.invalid", "commit", "--message=a"]
    for arguments in (["init"], ["add", "--all"], commit):
        checkout.run_git(tmp_path, *arguments)
    sync_checkout(base, tmp_path)

    def upload_file(target: Namespace, path: str) -> None:
        changes = index.Changes([checkout.SourceFile(path, "def open_socket()")], [], 0)
        index.apply_changes(target, changes, embed_texts, lambda file_count: None)

    def sync_and_search() -> set[tuple[str | None, str]]:
        index.create_overlay(namespace, base)
        changes = index.find_changes(namespace, checkout.read_edited_files(tmp_path, "HEAD"))
        index.apply_changes(namespace, changes, embed_texts, lambda file_count: None)
        [vector], scope = (
            embed_texts(["socket"]),
            index.Scope(client, namespace_name, base_name, (other_name,)),
        )
        answer = index.search_chunks(namespace, "socket", vector, 100, None, scope)
        return {(match.namespace, match.path) for match in answer.matches}

    upload_file(other, "edited.py")
    kept = {(base_name, "kept.py"), (other_name, "edited.py")}
    assert sync_and_search() == kept | {(base_name, "edited.py"), (base_name, "removed.py")}
    (tmp_path / "removed.py").unlink()
    assert sync_and_search() == kept | {(base_name, "edited.py")}
    for path in ["edited.py", "new.py"]:
        (tmp_path / path).write_text("def reset_socket()")
    upload_file(base, "merged.py")
    kept |= {(base_name, "merged.py"), (namespace_name, "new.py")}
    assert sync_and_search() == kept | {(namespace_name, "edited.py")}
    checkout.run_git(tmp_path, "checkout", ".")
    assert sync_and_search() == kept | {(base_name, "edited.py"), (base_name, "removed.py")}


def test_overlay_has_the_text_options_of_an_earlier_base(
    cluster: Cluster, namespace_name: str
) -> None:
    client, base_name = cluster.create_client(), f"{namespace_name}-main"
    namespace, base = client.namespace(namespace_name), client.namespace(base_name)
    options = {"tokenizer": "code_v2", "unicode_normalization": False}
    schema: Any = {"id": "string", "text": {"type": "string", "full_text_search": options}}
    base.write(schema=schema, extra_body={"create_namespace": True})
    for target, path in [(base, "kept.py"), (namespace, "new.py")]:
        if target is namespace:
            index.create_overlay(namespace, base)
        changes = index.Changes([checkout.SourceFile(path, "def open_socket()")], [], 0)
        index.apply_changes(target, changes, embed_texts, lambda file_count: None)
    [vector], scope = embed_texts(["socket"]), index.Scope(client, namespace_name, base_name, ())
    answer = index.search_chunks(namespace, "socket", vector, 100, None, scope)
    assert {match.path for match in answer.matches} == {"kept.py", "new.py"}


def create_repository(root: Path, *paths: str) -> None:
    root.mkdir(exist_ok=True)
    for path in paths:
        (root / path).write_text("text")
    commit = ["-c", "user.name=a", "-c", "user.email=a@example.invalid", "commit", "--message=a"]
    for arguments in (["init"], ["add", "--all"], commit):
        checkout.run_git(root, *arguments)


def test_edited_file_that_git_ignores_is_a_tombstone(tmp_path: Path) -> None:
    create_repository(tmp_path, ".env", "untracked.py")
    checkout.run_git(tmp_path, "rm", "--cached", ".env", "untracked.py")
    (tmp_path / ".gitignore").write_text(".env")
    (tmp_path / ".env").write_text("PASSWORD=confidential")
    texts = {file.path: file.text for file in checkout.read_edited_files(tmp_path, "HEAD")}
    assert texts == {".env": "", ".gitignore": ".env", "untracked.py": "text"}


def test_new_file_without_text_needs_no_tombstone(tmp_path: Path) -> None:
    create_repository(tmp_path, "committed")
    for path in ["committed", "staged", "untracked"]:
        (tmp_path / path).write_text("\0")
    checkout.run_git(tmp_path, "add", "staged")
    expected = [checkout.SourceFile("committed", "")]
    assert list(checkout.read_edited_files(tmp_path, "HEAD")) == expected


def test_checkouts_with_one_path_have_their_own_namespaces(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    for module in ["platformdirs", "tqdm"]:
        monkeypatch.setitem(sys.modules, module, Mock())
    from code_search.cli import derive_namespace_name

    root, names = tmp_path / "workspace", set()
    for machine in ["first", "second"]:
        create_repository(root, "main.py")
        checkout.run_git(root, "worktree", "add", "linked/workspace")
        for directory in [root, root / "linked/workspace"]:
            name = derive_namespace_name(directory)
            assert derive_namespace_name(directory) == name
            names.add(name)
        root.rename(tmp_path / machine)
    assert len(names) == 4
