#!/usr/bin/env python3
"""Measures a backup under load and node faults, then destroys the primary store and promotes it.

`load` fills --directory and its backup. `run` sends writes to random namespaces, beside the warm
queries of `coldtier bench run steady`. With --destroy it ends with the promotion, and checks every
namespace against the record of the writes. It needs aiohttp.
"""

import argparse
import asyncio
import os
import random
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any

import aiohttp

NODE_COUNT = 3
# Every write sets this many rows to one value, so that a partial write shows.
ROW_COUNT = 4
CORPUS_OPTIONS = ["--namespaces=6", "--rows=10000"]


@dataclass
class WriteRecord:
    """The writes to one namespace, whose values rise."""

    sent_value: int = 0
    is_pending: bool = False
    # The time, value and version of each acknowledgement.
    acknowledgements: list[tuple[float, int, int]] = field(default_factory=list)


class Deployment:
    def __init__(self, args: argparse.Namespace, session: aiohttp.ClientSession) -> None:
        self.args, self.session = args, session
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.urls = [f"http://127.0.0.1:{args.first_port + 2 + i}" for i in range(NODE_COUNT)]
        self.primary, self.backup = (
            f"s3://data?endpoint=http://127.0.0.1:{args.first_port + i}" for i in range(2)
        )
        self.environment = os.environ | {
            "AWS_ACCESS_KEY_ID": "local",
            "AWS_SECRET_ACCESS_KEY": "local",
            "AWS_ALLOW_HTTP": "true",
        }

    def start_process(self, name: str, arguments: list[str]) -> None:
        with (self.args.directory / f"{name}.log").open("ab") as log:
            command = [self.args.binary, *arguments]
            self.processes[name] = subprocess.Popen(
                command, env=self.environment, stdout=log, stderr=log
            )

    def kill_process(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def start_stores(self, profile: str) -> None:
        for index, name in enumerate(["primary", "backup"]):
            options = [f"--data-dir={self.args.directory / name}", f"--profile={profile}"]
            address = f"--listen=127.0.0.1:{self.args.first_port + index}"
            self.start_process(name, ["simstore", address, "--threads=2", *options])

    def start_node(self, index: int, store: str, has_backup: bool) -> None:
        cache_directory = self.args.directory / f"cache-{index}"
        shutil.rmtree(cache_directory, ignore_errors=True)
        options = [f"--listen={self.urls[index].removeprefix('http://')}", f"--store={store}"]
        options += [f"--cache-dir={cache_directory}", f"--threads={self.args.threads}"]
        options += ["--disk-cache-size=256MiB", *[f"--backup-store={self.backup}"] * has_backup]
        self.start_process(f"node-{index}", ["serve", *options])

    async def start_nodes(self, store: str, has_backup: bool) -> None:
        for index in range(NODE_COUNT):
            self.start_node(index, store, has_backup)
        async with asyncio.timeout(300):
            for url in self.urls:
                while await self.send_request(f"{url}/readyz") is None:
                    await asyncio.sleep(0.1)

    async def run_command(self, *arguments: str) -> str:
        process = await asyncio.create_subprocess_exec(
            self.args.binary, *arguments, env=self.environment, stdout=subprocess.PIPE
        )
        output, _ = await process.communicate()
        if process.returncode != 0:
            print(f"coldtier {arguments[0]} exited with {process.returncode}")
        return output.decode()

    async def send_request(self, url: str, body: Any = None) -> Any:
        """Returns the body of a 200 response, or None."""
        try:
            async with self.session.request("POST" if body else "GET", url, json=body) as response:
                return await response.json() if response.status == 200 else None
        except (aiohttp.ClientError, TimeoutError):
            return None

    async def write_value(self, index: int, value: int) -> Any:
        rows = [{"id": row_id, "value": value} for row_id in range(ROW_COUNT)]
        url = f"{random.choice(self.urls)}/v2/namespaces/tenant-{index}"
        return await self.send_request(url, {"upsert_rows": rows})

    async def read_rows(self, index: int) -> Any:
        url = f"{random.choice(self.urls)}/v2/namespaces/tenant-{index}/query"
        query = {"rank_by": ["id", "asc"], "top_k": 10, "include_attributes": True}
        return await self.send_request(url, query)


async def visit_namespaces(count: int, visit: Callable[[int], Awaitable[Any]]) -> list[Any]:
    """Returns the result of `visit` for each index, or None if ten calls have returned that."""
    results: list[Any] = [None] * count
    indexes = iter(range(count))

    async def run_worker() -> None:
        for index in indexes:
            for _ in range(10):
                results[index] = await visit(index)
                if results[index] is not None:
                    break
                await asyncio.sleep(1)

    await asyncio.gather(*(run_worker() for _ in range(192)))
    return results


async def load_namespaces(deployment: Deployment) -> None:
    deployment.start_stores("instant")
    await deployment.start_nodes(deployment.primary, True)
    started_at, url = time.time(), f"--url={deployment.urls[0]}"
    await deployment.run_command("bench", "load", url, *CORPUS_OPTIONS)
    count = deployment.args.namespaces
    assert all(await visit_namespaces(count, lambda index: deployment.write_value(index, 0)))
    print(f"loaded {count} namespaces in {time.time() - started_at:.0f} s")
    print(await deployment.run_command("backup", url), f"after {time.time() - started_at:.0f} s")


async def send_writes(deployment: Deployment, records: dict[int, WriteRecord]) -> None:
    async def send_write(index: int, record: WriteRecord) -> None:
        # Values of earlier runs are lower.
        record.sent_value = value = time.time_ns() // 1000
        response = await deployment.write_value(index, value)
        if response is not None:
            record.acknowledgements.append((time.time(), value, response["snapshot_version"]))
        record.is_pending = False

    count, due_at = deployment.args.namespaces, time.monotonic()
    async with asyncio.TaskGroup() as tasks:
        while True:
            due_at += random.expovariate(deployment.args.write_rate)
            await asyncio.sleep(due_at - time.monotonic())
            # Half of the writes go to any namespace, and half mostly to a few.
            index = random.choice([random.randrange(count), int(count ** random.random()) - 1])
            record = records.setdefault(index, WriteRecord())
            if not record.is_pending:
                record.is_pending = True
                tasks.create_task(send_write(index, record))


async def sample_lag(deployment: Deployment, lags: list[float]) -> None:
    while True:
        status = await deployment.send_request(f"{random.choice(deployment.urls)}/admin/backup")
        if status and status["complete_until"]:
            lags.append(status["lag_ms"] / 1000)
        await asyncio.sleep(0.5)


async def inject_faults(deployment: Deployment) -> None:
    """Kills and pauses the nodes in turn, each for 10 s of every 40."""
    for fault_index in range(1000):
        await asyncio.sleep(30)
        index = fault_index % NODE_COUNT
        if fault_index % 2 == 0:
            deployment.kill_process(f"node-{index}")
            await asyncio.sleep(10)
            deployment.start_node(index, deployment.primary, deployment.args.backup)
        else:
            deployment.processes[f"node-{index}"].send_signal(signal.SIGSTOP)
            await asyncio.sleep(10)
            deployment.processes[f"node-{index}"].send_signal(signal.SIGCONT)


async def promote_backup(deployment: Deployment, records: dict[int, WriteRecord]) -> None:
    for name in [name for name in deployment.processes if name != "backup"]:
        deployment.kill_process(name)
    destroyed_at = time.time()
    output = await deployment.run_command(
        "restore", "--promote", f"--backup-store={deployment.backup}"
    )
    match = re.search(r"before (\S+);", output)
    assert match, output
    complete_at = datetime.fromisoformat(match[1]).timestamp()
    await deployment.start_nodes(deployment.backup, False)
    url = f"{deployment.urls[0]}/v2/namespaces/promoted"
    while await deployment.send_request(url, {"upsert_rows": [{"id": 1}]}) is None:
        await asyncio.sleep(0.1)
    assert await deployment.read_rows(0)
    print(f"serves {time.time() - destroyed_at:.1f} s after the loss of the primary store")
    print(f"complete until {destroyed_at - complete_at:.1f} s before that")
    shutil.rmtree(deployment.args.directory / "primary")

    counts = dict.fromkeys(["unreadable", "partial", "missing", "repeated version", "later"], 0)
    responses = await visit_namespaces(deployment.args.namespaces, deployment.read_rows)
    for index, response in enumerate(responses):
        if response is None:
            counts["unreadable"] += 1
            continue
        values = [row["value"] for row in response["rows"]]
        counts["partial"] += len(values) != ROW_COUNT or len(set(values)) != 1
        for acknowledged_at, value, version in records.get(index, WriteRecord()).acknowledgements:
            if value > values[0]:
                counts["missing" if acknowledged_at < complete_at else "later"] += 1
            counts["repeated version"] += response["snapshot_version"] <= version
    print(f"checked {len(responses)} namespaces: {counts}")
    assert not any(count for kind, count in counts.items() if kind != "later")


async def run_traffic(deployment: Deployment) -> None:
    args = deployment.args
    deployment.start_stores("brief")
    await deployment.start_nodes(deployment.primary, args.backup)
    if args.backup:
        started_at = time.time()
        await deployment.run_command("backup", f"--url={deployment.urls[0]}")
        print(f"the backup has caught up {time.time() - started_at:.0f} s after the start")
    records: dict[int, WriteRecord] = {}
    lags: list[float] = []
    jobs = [send_writes(deployment, records), sample_lag(deployment, lags)]
    tasks = [asyncio.create_task(job) for job in jobs]
    if args.faults:
        tasks.append(asyncio.create_task(inject_faults(deployment)))
    report_path = args.directory / "steady.json"
    options = [f"--url={','.join(deployment.urls)}", f"--duration={args.seconds}s", "--skip-load"]
    options += [
        "--write-ratio=0",
        f"--rate={args.query_rate}",
        f"--output={report_path}",
        *CORPUS_OPTIONS,
    ]
    print(await deployment.run_command("bench", "run", "steady", *options))
    count = sum(len(record.acknowledgements) for record in records.values())
    print(f"{count} acknowledged writes to {len(records)} namespaces")
    if lags:
        print(f"lag: median {sorted(lags)[len(lags) // 2]:.1f} s, maximum {max(lags):.1f} s")
    for task in tasks[1:]:
        task.cancel()
    if args.destroy:
        # The writes go on until the store is gone.
        deployment.kill_process("primary")
    tasks[0].cancel()
    if args.destroy:
        await promote_backup(deployment, records)


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phase", choices=["load", "run"])
    parser.add_argument("--binary", default="target/release/coldtier")
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--first-port", type=int, default=9400)
    parser.add_argument("--namespaces", type=int, default=100_000)
    parser.add_argument("--threads", type=int, default=2, help="of each node")
    parser.add_argument("--seconds", type=int, default=180)
    parser.add_argument("--write-rate", type=float, default=200, help="per second")
    parser.add_argument("--query-rate", type=int, default=200, help="per second")
    parser.add_argument("--backup", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--faults", action="store_true")
    parser.add_argument("--destroy", action="store_true")
    args = parser.parse_args()
    args.directory.mkdir(parents=True, exist_ok=True)
    connector, timeout = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout(total=15)
    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
        deployment = Deployment(args, session)
        try:
            await (load_namespaces if args.phase == "load" else run_traffic)(deployment)
        finally:
            for name in list(deployment.processes):
                deployment.kill_process(name)


if __name__ == "__main__":
    asyncio.run(main())
