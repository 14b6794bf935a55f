#!/usr/bin/env python3
"""Fails if the top-level modules of a crate depend on each other in a cycle.

A module depends on those that it names, directly or through a re-export of the crate's root. It
also depends on a module that adds visible methods to one of its types, since it can call them
without an import. Tests are exempt.
"""

import argparse
import graphlib
import re
import sys
from collections.abc import Iterator
from pathlib import Path

# For each module, the modules that it depends on, with one file that shows the dependency.
Graph = dict[str, dict[str, str]]

COMMENT_OR_STRING = re.compile(r"""//[^\n]*|'"'|"(?:\\.|[^"\\])*\"""", re.DOTALL)
TEST_MODULE = re.compile(r"^#\[cfg\(test\)\]\n(?:pub\S* )?mod \w+ \{$.*?^\}$", re.M | re.DOTALL)
TYPE_DEFINITION = re.compile(r"^pub\S* (?:struct|enum|trait|type|const|(?:async )?fn) (\w+)", re.M)
INHERENT_IMPL = re.compile(r"^impl(?:<[^{]*?>)? (\w+)(?:<[^{]*>)? \{$(.*?)^\}", re.M | re.DOTALL)


def read_code(path: Path) -> str:
    return COMMENT_OR_STRING.sub("", TEST_MODULE.sub("", path.read_text()))


def is_test_file(path: Path) -> bool:
    return any(re.fullmatch(r"(\w+_)?tests(\.rs)?", part) for part in path.parts)


def iterate_first_segments(code: str, prefix: str) -> Iterator[str]:
    """Yields the segment after `prefix` of each path, also within `prefix{a, b::{c}}`."""
    for match in re.finditer(rf"(?<![\w:]){prefix}(?:(\w+)|\{{)", code):
        if match[1]:
            yield match[1]
            continue
        depth, is_first = 1, True
        for token in re.finditer(r"\w+|[{},]", code[match.end() :]):
            depth += {"{": 1, "}": -1}.get(token[0], 0)
            if depth == 0:
                break
            if is_first and depth == 1:
                yield token[0]
            is_first = token[0] == ","


def build_graph(source_directory: Path) -> Graph:
    files = {
        relative_path: read_code(path)
        for path in sorted(source_directory.rglob("*.rs"))
        if not is_test_file(relative_path := path.relative_to(source_directory))
    }
    root = files.pop(Path("lib.rs"), "") + files.pop(Path("main.rs"), "")
    module_by_file = {path: path.parts[0].removesuffix(".rs") for path in files}
    definitions: dict[str, set[str]] = {module: set() for module in module_by_file.values()}
    for path, code in files.items():
        definitions[module_by_file[path]].update(TYPE_DEFINITION.findall(code))
    module_by_name = {module: module for module in definitions}
    for module, names in re.findall(r"\buse (?:crate::|self::)?(\w+)::([^;]+);", root):
        if module in definitions:
            exported = definitions[module] if names == "*" else re.findall(r"\w+\b(?!::)", names)
            module_by_name = dict.fromkeys(exported, module) | module_by_name

    graph: Graph = {module: {} for module in definitions}
    for path, code in files.items():
        module = module_by_file[path]
        depth = len(path.parts) - (path.name == "mod.rs")
        names = iterate_first_segments(code, f"(?:crate::|{'super::' * depth})")
        dependencies = {module_by_name[name] for name in names if name in module_by_name}
        for dependency in dependencies - {module}:
            graph[module].setdefault(dependency, str(path))
        visibility = r"\bpub |\bpub\(crate\)" + (r"|\bpub\(super\)" if depth == 1 else "")
        for type_name, body in INHERENT_IMPL.findall(code):
            if not re.search(visibility, body):
                continue
            if type_name in definitions[module] or re.search(rf"(struct|enum) {type_name}\b", code):
                continue
            for owner in dependencies - {module}:
                if type_name in definitions[owner]:
                    graph[owner].setdefault(module, f"impl {type_name} in {path}")
    return graph


def find_cycle(graph: Graph) -> list[str]:
    """Returns the edges of one cycle, or an empty list."""
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as error:
        cycle = error.args[1][::-1]
        pairs = zip(cycle, cycle[1:], strict=False)
        return [f"{module} -> {target} ({graph[module][target]})" for module, target in pairs]
    return []


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("crates", nargs="+", type=Path, help="directories with a Cargo.toml")
    parser.add_argument("--list", action="store_true", help="print every dependency")
    arguments = parser.parse_args()
    has_cycle = False
    for crate in arguments.crates:
        graph = build_graph(crate / "src")
        if arguments.list:
            for module, dependencies in graph.items():
                print(f"{crate.name}::{module}: {dependencies}")
        if cycle := find_cycle(graph):
            has_cycle = True
            print(f"{crate.name} has an import cycle:", *cycle, sep="\n  ", file=sys.stderr)
    return int(has_cycle)


if __name__ == "__main__":
    sys.exit(main())
