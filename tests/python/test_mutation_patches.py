"""Every patch of `tests/mutations` applies to the working tree."""

import subprocess
from pathlib import Path

import pytest
from conftest import REPOSITORY_ROOT

PATCH_PATHS = sorted((REPOSITORY_ROOT / "tests/mutations/patches").glob("*.patch"))


def test_patches_exist() -> None:
    assert PATCH_PATHS


@pytest.mark.parametrize("patch_path", PATCH_PATHS, ids=lambda path: path.stem)
def test_patch_applies(patch_path: Path) -> None:
    command = ["git", "apply", "--check", str(patch_path)]
    result = subprocess.run(command, cwd=REPOSITORY_ROOT, capture_output=True, text=True)
    assert result.returncode == 0, (
        f"{patch_path.name} is stale; regenerate it as tests/mutations/README.md describes:\n"
        f"{result.stderr}"
    )
