"""The `code-search` command."""

import argparse
import hashlib
import os
import re
import sys
import textwrap
import time
from collections.abc import Iterable
from pathlib import Path

from platformdirs import user_cache_path
from tqdm import tqdm
from turbopuffer import APIConnectionError, APIStatusError, NotFoundError, Turbopuffer
from turbopuffer.lib.namespace import Namespace

from code_search import checkout, index
from code_search.embedding_cache import EmbeddingCache

DEFAULT_URL = "http://127.0.0.1:8080"
CACHE_FILE_NAME = "all-MiniLM-L6-v2.sqlite"
EXCERPT_LINE_COUNT = 3
EXCERPT_WIDTH = 110


def parse_arguments() -> argparse.Namespace:
    # These options may precede or follow the command, so neither parser sets their defaults.
    common = argparse.ArgumentParser(add_help=False, argument_default=argparse.SUPPRESS)
    common.add_argument("-C", dest="directory", type=Path, help="the git checkout [default: .]")
    common.add_argument("--url", help=f"any node [default: $COLDTIER_URL or {DEFAULT_URL}]")
    common.add_argument("--namespace", help="[default: one for each checkout]")
    common.add_argument(
        "--base", help="a namespace of the main branch, on which the edits are laid"
    )
    url = os.environ.get("COLDTIER_URL") or DEFAULT_URL
    defaults = argparse.Namespace(directory=Path(), url=url, namespace=None, base=None)

    description = "Hybrid search over a git checkout."
    parser = argparse.ArgumentParser(description=description, parents=[common])
    commands = parser.add_subparsers(dest="command", required=True)
    sync = commands.add_parser(
        "sync", parents=[common], help="upload changed files, remove deleted ones"
    )
    sync.add_argument(
        "--since",
        default="HEAD",
        help="with --base, the commit that edits differ from [default: HEAD]",
    )
    ask = commands.add_parser("ask", parents=[common], help="find the code for a question")
    ask.add_argument("question", nargs="+")
    ask.add_argument("--top-k", type=int, default=5, help="number of results [default: 5]")
    ask.add_argument("--path", help="search only this file, directory or glob")
    ask.add_argument(
        "--also",
        action="append",
        default=[],
        metavar="NAMESPACE",
        help="search this repository too",
    )
    arguments = parser.parse_args(namespace=defaults)
    if not arguments.url.startswith(("http://", "https://")):
        parser.error(f"--url is {arguments.url!r}, expected a URL such as {DEFAULT_URL}")
    if arguments.command == "ask" and arguments.top_k < 1:
        parser.error(f"--top-k is {arguments.top_k}, expected at least 1")
    if arguments.command == "ask" and not "".join(arguments.question).strip():
        parser.error("question is empty")
    return arguments


def embed_texts(texts: list[str]) -> list[list[float]]:
    # The model's libraries are slow to import, and a sync of cached chunks does not need them.
    from code_search import model

    return model.embed_texts(texts)


def format_count(count: int, noun: str) -> str:
    return f"{count} {noun}{'' if count == 1 else 's'}"


def derive_namespace_name(root: Path) -> str:
    """The clone id separates machines that use one path, and `root` the worktrees of a clone."""
    name = re.sub(r"[^A-Za-z0-9_.-]", "_", root.name)[:100]
    identity = checkout.get_or_create_clone_id(root).encode() + bytes(root)
    return f"code-{name}-{hashlib.sha256(identity).hexdigest()[:16]}"


def sync_files(namespace: Namespace, files: Iterable[checkout.SourceFile]) -> None:
    start_time = time.perf_counter()
    changes = index.find_changes(namespace, files)
    changed_count = len(changes.changed_files)
    cache = EmbeddingCache(user_cache_path("code-search") / CACHE_FILE_NAME, embed_texts)
    with tqdm(total=changed_count, unit="file", leave=False, disable=None) as progress_bar:
        index.apply_changes(namespace, changes, cache.embed_texts, progress_bar.update)
    print(
        f"{format_count(changed_count, 'file')} uploaded, {len(changes.deleted_paths)} deleted, "
        f"{changes.unchanged_count} unchanged, in {time.perf_counter() - start_time:.1f} s"
    )


def answer_question(
    namespace: Namespace, scope: index.Scope, root: Path, arguments: argparse.Namespace
) -> None:
    question = " ".join(arguments.question)
    path = arguments.path and checkout.resolve_path(root, arguments.directory, arguments.path)
    # The cluster loads the namespace while this process loads the model.
    namespace.hint_cache_warm()
    embed_texts([])
    start_time = time.perf_counter()
    [vector] = embed_texts([question])
    embedding_seconds = time.perf_counter() - start_time
    answer = index.search_chunks(namespace, question, vector, arguments.top_k, path, scope)
    for match in answer.matches:
        excerpt = match.chunk.select_excerpt(question, EXCERPT_LINE_COUNT)
        if match.namespace in scope.others:
            print(f"{match.namespace}:{match.path}:{excerpt.start_line}")
        else:
            note = "" if match.is_current(root) else " (changed since the last sync)"
            print(f"{os.path.relpath(root / match.path)}:{excerpt.start_line}{note}")
        for line in textwrap.dedent(excerpt.text).split("\n"):
            print(f"    {line[:EXCERPT_WIDTH]}".rstrip())
        print()
    print(
        f"{format_count(len(answer.matches), 'result')}: "
        f"embedding {embedding_seconds * 1000:.0f} ms, "
        f"search {answer.search_seconds * 1000:.0f} ms ({answer.cache_temperature} cache)"
    )


def run_command() -> None:
    arguments = parse_arguments()
    api_key = os.environ.get("COLDTIER_API_KEY", "local")
    client = Turbopuffer(base_url=arguments.url, api_key=api_key)
    try:
        root = checkout.find_checkout_root(arguments.directory)
        name = arguments.namespace or derive_namespace_name(root) + "-edits" * bool(arguments.base)
        namespace = client.namespace(name)
        if arguments.command == "ask":
            scope = index.Scope(client, name, arguments.base, tuple(arguments.also))
            answer_question(namespace, scope, root, arguments)
        elif name == arguments.base:
            sys.exit(f"error: --namespace and --base are both {name}, expected two namespaces")
        elif arguments.base:
            index.create_overlay(namespace, client.namespace(arguments.base))
            sync_files(namespace, checkout.read_edited_files(root, arguments.since))
        else:
            sync_files(namespace, checkout.read_source_files(root))
    except APIConnectionError:
        sys.exit(f"error: cannot reach {arguments.url}; start `coldtier dev`, or pass --url")
    except APIStatusError as error:
        cause = error.body.get("error", error) if isinstance(error.body, dict) else error
        if isinstance(error, NotFoundError):
            sys.exit(f"error: {cause}; run `code-search sync` in its checkout")
        sys.exit(f"error: {cause} (status {error.status_code})")
    except checkout.CheckoutError as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
