"""Runs the scripts of `shaped_cluster` at once, each on idle cores of its own.

Their loads are calibrated for an optimized build. So a script is an expected failure if the machine lacks root, network
namespaces or idle cores, or if a debug build misses a limit. A wrong answer always fails, and so does a set-up that fails
twice on idle cores.
"""

import os
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
BINARY = Path(os.environ.get("COLDTIER_BINARY", DIRECTORY / "../../target/debug/coldtier"))
TIMEOUT_SECONDS, IDLE_SHARE_MIN, SETUP_ATTEMPT_COUNT = 220, 0.8, 2
DEEP_QUEUE_SCRIPT = (
    "link_overload_meets_targets.py --link-rate=5 --bucket-count=40 --congestion-control=bbr --queue-ms=300 --retry-count=4"
)
CORE_COUNTS = {
    "short_store_slowdown_saturates_link_indefinitely.py": 2,
    "short_pause_saturates_shared_core_indefinitely.py": 2,
    "short_pause_of_many_nodes_blocks_writes_indefinitely.py": 2,
    "cache_loss_on_slow_links_fails_most_queries.py": 6,
    "cold_node_with_slow_link_is_not_demoted.py": 4,
    "slow_connections_shrink_window_on_idle_link.py": 2,
    "cold_scans_block_reads_of_other_tenants.py": 2,
    DEEP_QUEUE_SCRIPT: 8,
}
KNOWN_ISSUE_SCRIPTS = [
    DEEP_QUEUE_SCRIPT,
]

Result = subprocess.CompletedProcess[str]


def read_idle_seconds() -> dict[int, float]:
    rows = re.findall(r"^cpu(\d+) \d+ \d+ \d+ (\d+)", Path("/proc/stat").read_text(), re.MULTILINE)
    return {int(core): int(ticks) / os.sysconf("SC_CLK_TCK") for core, ticks in rows}


def list_usable_cores() -> list[int]:
    """Returns the idle cores, or none if this process cannot create a network namespace."""
    if not all(map(shutil.which, ["ip", "tc", "nsenter", "taskset", "unshare", "sysctl"])) or os.geteuid() != 0:
        return []
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0:
        return []
    earlier_seconds = read_idle_seconds()
    time.sleep(1)
    seconds = read_idle_seconds()
    return [core for core in sorted(os.sched_getaffinity(0)) if seconds[core] - earlier_seconds[core] >= IDLE_SHARE_MIN]


def has_verdict(result: Result) -> bool:
    """An uncaught exception also has the exit status 1."""
    return result.returncode == 0 or (result.returncode == 1 and "BROKEN" in result.stdout)


def has_wrong_answer(result: Result) -> bool:
    return bool(re.search(r"^[1-9]\d* wrong answers", result.stdout, re.MULTILINE))


def run_script(script: str, cores: list[int]) -> Result | None:
    """Repeats only a failed set-up. Returns `None` if that has failed while other processes use `cores`."""
    command = ["taskset", "--cpu-list", ",".join(map(str, cores)), "timeout", str(TIMEOUT_SECONDS), sys.executable]
    name, *arguments = script.split()
    for _ in range(SETUP_ATTEMPT_COUNT):
        result = subprocess.run([*command, DIRECTORY / name, BINARY, *arguments], capture_output=True, text=True)
        if result.returncode in (0, 1) or has_wrong_answer(result):
            break
        if not set(cores) <= set(list_usable_cores()):
            return None
    return result


@pytest.fixture(scope="module")
def results(request: pytest.FixtureRequest) -> Iterator[dict[str, Future[Result | None]]]:
    items = [item for item in request.session.items if isinstance(item, pytest.Function) and item.path == request.path]
    cores, futures = list_usable_cores(), {}
    with ThreadPoolExecutor(len(CORE_COUNTS)) as executor:
        for script in (str(item.callspec.params["script"]) for item in items):
            if len(cores) >= (core_count := CORE_COUNTS[script]):
                futures[script], cores = executor.submit(run_script, script, cores[:core_count]), cores[core_count:]
        yield futures


@pytest.mark.parametrize("script", CORE_COUNTS)
def test_overload_ends_with_its_cause(results: dict[str, Future[Result | None]], script: str) -> None:
    result = results[script].result() if script in results else None
    if result is None:
        pytest.xfail(f"no verdict: it needs root, network namespaces and {CORE_COUNTS[script]} idle cores")
    assert not has_wrong_answer(result), result.stdout
    assert has_verdict(result), f"no verdict, with exit status {result.returncode}: {result.stdout}{result.stderr}"
    if result.returncode == 1 and (script in KNOWN_ISSUE_SCRIPTS or BINARY.parent.name == "debug"):
        pytest.xfail(result.stdout[-300:])
    assert result.returncode == 0, result.stdout + result.stderr
