#!/usr/bin/env python3
"""Writes the index of each directory of the journal, from the titles of its entries."""

from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).resolve().parent.parent / "journal"
INTRODUCTIONS = {
    JOURNAL_DIRECTORY: "# Journal\n\nOne entry for each design decision, with the options that"
    " were tried and their measurements. An entry describes\nthe code of its time; the"
    " [manual](../README.md#documentation) describes today's. [bugs/](bugs/README.md) has the bug"
    " reports.",
    JOURNAL_DIRECTORY / "bugs": "# Bug reports\n\nEach entry has a bug's trigger, cause and fix.",
}


def format_index(directory: Path) -> str:
    paths = sorted(path for path in directory.glob("*.md") if path.name != "README.md")
    titles = (path.read_text().partition("\n")[0].removeprefix("# ") for path in paths)
    lines = [f"- [{title}]({path.name})\n" for title, path in zip(titles, paths, strict=True)]
    note = "`scripts/index_journal.py` writes this index."
    return f"{INTRODUCTIONS[directory]}\n{note}\n\n{''.join(lines)}"


if __name__ == "__main__":
    for directory in INTRODUCTIONS:
        (directory / "README.md").write_text(format_index(directory))
