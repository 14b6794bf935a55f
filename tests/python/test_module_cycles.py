"""The check of import cycles finds each way in which one module can depend on another."""

from pathlib import Path

import pytest
from check_module_cycles import build_graph, find_cycle

FILES = {
    "lib.rs": "mod lower;\nmod upper;\npub use lower::Lower;\npub use upper::{inner::Upper};\n",
    "lower/mod.rs": "pub struct Lower;\n",
    "lower/inner.rs": "",
    "upper/mod.rs": "use crate::Lower;\n",
    "upper/inner.rs": "pub struct Upper;\n",
}


@pytest.mark.parametrize(
    ("path", "code", "has_cycle"),
    [
        ("lower/inner.rs", "use crate::upper::inner;", True),
        ("lower/inner.rs", "use crate::{lower::{a, b}, Upper};", True),
        ("lower/inner.rs", "use super::super::upper;", True),
        ("lower/mod.rs", "fn run() { super::upper::run() }", True),
        ("upper/mod.rs", "impl Lower {\n    pub(crate) fn run() {}\n}", True),
        ("upper/mod.rs", "impl Lower {\n    fn run() {}\n}", False),
        ("upper/mod.rs", "impl Default for Lower {\n}", False),
        ("lower/inner.rs", "use crate::{lower::{a, upper}};", False),
        ("lower/inner.rs", "/// See [`crate::Upper`].", False),
        ("lower/inner.rs", "#[cfg(test)]\nmod tests {\n    use crate::Upper;\n}", False),
    ],
)
def test_cycle_is_reported(tmp_path: Path, path: str, code: str, has_cycle: bool) -> None:
    for name, text in (FILES | {path: FILES[path] + code}).items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(text)
    assert bool(find_cycle(build_graph(tmp_path))) == has_cycle
