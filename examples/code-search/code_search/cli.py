"""The `code-search` command."""

import argparse
import hashlib
import os
import re
import sys
import textwrap
import time
from pathlib import Path

from tqdm import tqdm
from turbopuffer import APIConnectionError, APIStatusError, NotFoundError, Turbopuffer
from turbopuffer.lib.namespace import Namespace

from code_search import checkout, index, model

DEFAULT_URL = "http://127.0.0.1:8080"
EXCERPT_LINE_COUNT = 3
EXCERPT_WIDTH = 110


def parse_arguments() -> argparse.Namespace:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument(
        "-C", dest="directory", type=Path, default=Path(), help="the git checkout [default: .]"
    )
    common.add_argument(
        "--url",
        default=os.environ.get("COLDTIER_URL") or DEFAULT_URL,
        help="any node [default: %(default)s]",
    )
    common.add_argument("--namespace", help="[default: derived from the checkout's path]")
    parser = argparse.ArgumentParser(description="Hybrid search over a git checkout.")
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("sync", parents=[common], help="upload changed files, remove deleted ones")
    ask = commands.add_parser("ask", parents=[common], help="find the code for a question")
    ask.add_argument("question", nargs="+")
    ask.add_argument("--top-k", type=int, default=5, help="number of results [default: 5]")
    ask.add_argument("--path", help="a file, directory or glob, from the checkout's root")
    arguments = parser.parse_args()
    if not arguments.url.startswith(("http://", "https://")):
        parser.error(f"--url is {arguments.url!r}, expected a URL such as {DEFAULT_URL}")
    return arguments


def derive_namespace_name(root: Path) -> str:
    """Includes a hash of `root`, so that checkouts with one name do not overwrite each other."""
    name = re.sub(r"[^A-Za-z0-9_.-]", "_", root.name)[:100]
    return f"code-{name}-{hashlib.sha256(bytes(root)).hexdigest()[:8]}"


def sync_checkout(namespace: Namespace, root: Path) -> None:
    start_time = time.perf_counter()
    changes = index.find_changes(namespace, checkout.read_source_files(root))
    changed_count = len(changes.changed_files)
    with tqdm(total=changed_count, unit="file", leave=False, disable=None) as progress_bar:
        index.apply_changes(namespace, changes, model.embed_texts, progress_bar.update)
    print(
        f"{changed_count} files uploaded, {len(changes.deleted_paths)} deleted, "
        f"{changes.unchanged_count} unchanged, in {time.perf_counter() - start_time:.1f} s"
    )


def answer_question(namespace: Namespace, root: Path, arguments: argparse.Namespace) -> None:
    question = " ".join(arguments.question)
    # The cluster loads the namespace while this process loads the model.
    namespace.hint_cache_warm()
    model.load_model()
    start_time = time.perf_counter()
    [vector] = model.embed_texts([question])
    embedding_seconds = time.perf_counter() - start_time
    answer = index.search_chunks(namespace, question, vector, arguments.top_k, arguments.path)
    for path, chunk in answer.matches:
        excerpt = chunk.select_excerpt(question, EXCERPT_LINE_COUNT)
        print(f"{os.path.relpath(root / path)}:{excerpt.start_line}")
        for line in textwrap.dedent(excerpt.text).split("\n"):
            print(f"    {line[:EXCERPT_WIDTH]}".rstrip())
        print()
    print(
        f"{len(answer.matches)} results: embedding {embedding_seconds * 1000:.0f} ms, "
        f"search {answer.search_seconds * 1000:.0f} ms ({answer.cache_temperature} cache)"
    )


def run_command() -> None:
    arguments = parse_arguments()
    api_key = os.environ.get("COLDTIER_API_KEY", "local")
    client = Turbopuffer(base_url=arguments.url, api_key=api_key)
    try:
        root = checkout.find_checkout_root(arguments.directory)
        name = arguments.namespace or derive_namespace_name(root)
        if arguments.command == "sync":
            sync_checkout(client.namespace(name), root)
        else:
            answer_question(client.namespace(name), root, arguments)
    except APIConnectionError:
        sys.exit(f"error: cannot reach {arguments.url}; start `coldtier dev`, or pass --url")
    except NotFoundError:
        sys.exit(f"error: namespace {name} does not exist; run `code-search sync` in {root}")
    except APIStatusError as error:
        cause = error.body.get("error", error) if isinstance(error.body, dict) else error
        sys.exit(f"error: {cause} (status {error.status_code})")
    except checkout.CheckoutError as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
