"""The links and command lines of the Markdown files."""

import functools
import re
import subprocess
from pathlib import Path

import pytest
from conftest import BINARY, REPOSITORY_ROOT

MANUAL_PATTERNS = ["*.md", "docs/*.md", "examples/*/*.md"]
CODE_BLOCK_PATTERN = re.compile(r"^```.*?^```", re.DOTALL | re.MULTILINE)
COMMAND_PATTERN = re.compile(
    r"(?:coldtier|cargo run --release --) (bench run [a-z-]+|bench [a-z]+|[a-z]+) ([^`#|;\n]*)"
)


def list_documents(patterns: list[str]) -> list[str]:
    paths = (path for pattern in patterns for path in REPOSITORY_ROOT.glob(pattern))
    return sorted(str(path.relative_to(REPOSITORY_ROOT)) for path in paths)


def list_anchors(path: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", CODE_BLOCK_PATTERN.sub("", path.read_text()), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


@functools.cache
def list_flags(command: str) -> set[str]:
    usage = subprocess.check_output([BINARY, *command.split(), "--help"], text=True)
    return set(re.findall(r"--[a-z-]+", usage))


@pytest.mark.parametrize(
    "name",
    list_documents(
        [*MANUAL_PATTERNS, "journal/**/*.md", "experiments/**/README.md", "tests/*/README.md"]
    ),
)
def test_relative_links_resolve(name: str) -> None:
    path = REPOSITORY_ROOT / name
    text = CODE_BLOCK_PATTERN.sub("", path.read_text())
    for target, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", text):
        target_path = path.parent / target if target else path
        assert target_path.exists(), target
        assert not anchor or anchor in list_anchors(target_path), f"{target}#{anchor}"


@pytest.mark.parametrize("name", list_documents(MANUAL_PATTERNS))
def test_commands_have_the_documented_flags(name: str) -> None:
    text = (REPOSITORY_ROOT / name).read_text().replace("\\\n", " ")
    for command, arguments in COMMAND_PATTERN.findall(text):
        own_arguments = arguments.partition(" -- ")[0]
        for flag in re.findall(r"(?<![\w=])--[a-z-]+", own_arguments):
            assert flag in list_flags(command), f"{command} {flag}"
