"""Deploys a sequence of coldtier binaries one node at a time under load, and checks every response against a model.

    rolling_upgrade.py --ports 24000-24199 OLD NEW                 # upgrade
    rolling_upgrade.py --ports 24000-24199 OLD NEW:4 OLD NEW       # rollback under --max-format-version 4, then upgrade

A stage is BINARY[:MAX_FORMAT_VERSION]. After the last one, all nodes restart with empty caches and every namespace
is read back. Exits with 1 and "BROKEN" for a wrong answer or a failed request, and with 2 if the set-up failed.
Every second worker writes with the turbopuffer SDK, without its retries. After each stage, the cluster must write the
newest format version that the stage permits.
With --kill, nodes get SIGKILL instead of SIGTERM, and only wrong answers count.
"""

import argparse
import asyncio
import collections
import copy
import hashlib
import json
import os
import random
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
from pathlib import Path
from typing import Any

import aiohttp
import httpx2
import orjson
import turbopuffer

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("stages", nargs="+")
parser.add_argument("--ports", required=True, help="FIRST-LAST")
parser.add_argument("--nodes", type=int, default=3)
parser.add_argument("--workers", type=int, default=10)
parser.add_argument("--hot-readers", type=int, default=2)
parser.add_argument("--step-seconds", type=float, default=6)
parser.add_argument("--profile", default="brief")
parser.add_argument("--buckets", type=int, default=1)
parser.add_argument("--minio", help="the MinIO binary, instead of the simulated store")
parser.add_argument("--store-faults", help="JSON list for /_admin/faults, active under load")
parser.add_argument("--node-option", action="append", default=[])
parser.add_argument(
    "--garbage-timeout", type=float, help="finally delete all namespaces, and expect only heads after these seconds"
)
parser.add_argument("--memory-cache-size", default="128MiB")
parser.add_argument("--seed", type=int, default=1)
for flag in (
    "--tls",
    "--keys",
    "--kill",
    "--keep",
    "--unkeyed",
    "--damage-caches",
    "--interrupt-store",
    "--pause-nodes",
    "--replicas",
):
    parser.add_argument(flag, action="store_true")
args = parser.parse_args()
os.environ["COLDTIER_PORTS"] = args.ports
sys.path.append(str(Path(__file__).parents[1] / "faults"))
import harness
import minio_support

API_KEY, WORDS = "k" * 40, [f"word{chr(97 + i)}{chr(97 + j)}" for i in range(8) for j in range(8)]
SCHEMA = {
    "text": {"type": "string", "full_text_search": {"tokenizer": "code"}},
    "n": "int",
    "tag": "string",
    "pad": {"type": "string", "filterable": False},
    "vector": {"type": "[8]f32", "ann": True},
}
directory = Path(tempfile.mkdtemp(prefix="coldtier-upgrade-"))
started_at, phase, is_running = time.time(), "start", True
counts: collections.Counter[str] = collections.Counter()
failures: list[tuple[str, int]] = []
violations: list[str] = []
nodes: list["Node"] = []
ready_nodes: set["Node"] = set()
slowest: dict[str, float] = collections.defaultdict(float)
session: aiohttp.ClientSession
are_failures_expected = args.kill or args.pause_nodes or args.interrupt_store or bool(args.store_faults)
Row = dict[str, Any]
stages = [(os.path.abspath(s.split(":")[0]), s.partition(":")[2]) for s in args.stages]


def log(message: str) -> None:
    print(f"{time.time() - started_at:6.1f} {time.strftime('%H:%M:%S', time.gmtime())} [{phase}] {message}", flush=True)


def report_violation(message: str) -> None:
    violations.append(message)
    if len(violations) < 30:
        log("VIOLATION " + message[:600])


class Node:
    process: subprocess.Popen[bytes]

    def __init__(self, index: int, tls_context: ssl.SSLContext | None) -> None:
        self.name, self.port = f"node-{index}", harness.allocate_port()
        self.url = f"{'https' if args.tls else 'http'}://127.0.0.1:{self.port}"
        http_client = httpx2.AsyncClient(verify=tls_context or True, trust_env=False)
        self.client = turbopuffer.AsyncTurbopuffer(base_url=self.url, api_key=API_KEY, max_retries=0, http_client=http_client)

    async def send_sdk_write(self, name: str, body: Any, headers: dict[str, str]) -> tuple[int, bytes]:
        try:
            response = await self.client.namespace(name).write(**body, extra_headers=headers)
        except turbopuffer.APIStatusError as error:
            return error.status_code, error.response.content
        return 200, orjson.dumps(response.to_dict())

    def start_process(self, stage: tuple[str, str]) -> None:
        binary, max_version = stage
        self.label = Path(binary).name[-7:] + (f":{max_version}" if max_version else "")
        command = [
            binary,
            "serve",
            f"--listen=127.0.0.1:{self.port}",
            f"--node-name={self.name}",
            "--threads=2",
            f"--cache-dir={directory}/{self.name}",
            f"--memory-cache-size={args.memory_cache_size}",
            "--disk-cache-size=256MiB",
            "--garbage-grace-period=4s",
            *(f"--store=s3://bucket{i}" for i in range(args.buckets)),
            *args.node_option,
        ]
        if args.buckets > 1:
            command += ["--stripe-size=16KiB", "--stripe-threshold=256KiB"]
        if max_version:
            command.append(f"--max-format-version={max_version}")
        if args.keys:
            command.append(f"--api-keys-file={directory}/keys.json")
        if args.tls:
            command += [
                f"--tls-certificate-file={directory}/node.pem",
                f"--tls-key-file={directory}/node.key",
                f"--tls-ca-file={directory}/ca.pem",
            ]
        environment = {
            "AWS_ENDPOINT_URL": cluster.store.url,
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": self.name,
            "AWS_SECRET_ACCESS_KEY": "unused",
            "AWS_EC2_METADATA_DISABLED": "true",
            # Four intervals of probe_readiness. Release 0.3.0 has no such option.
            "COLDTIER_DRAIN_DELAY": "1s",
        }
        if args.minio:
            environment.update(minio_support.CREDENTIALS)
        with open(directory / f"{self.name}.log", "ab") as output:
            output.write(f"=== {self.label}\n".encode())
            output.flush()
            self.process = subprocess.Popen(command, stdout=output, stderr=output, env=environment)

    async def stop_process(self, signal_number: int) -> None:
        self.process.send_signal(signal_number)
        while self.process.poll() is None:
            await asyncio.sleep(0.05)
        if signal_number == signal.SIGTERM and self.process.returncode:
            report_violation(f"{self.name} {self.label} exited with {self.process.returncode}")
        ready_nodes.discard(self)

    async def wait_until_ready(self) -> None:
        deadline = time.time() + 90
        while self not in ready_nodes:
            if time.time() > deadline or self.process.poll() is not None:
                raise TimeoutError(f"{self.name} {self.label} is not ready")
            await asyncio.sleep(0.1)

    async def probe_readiness(self) -> None:
        while True:
            try:
                async with session.get(self.url + "/readyz", timeout=aiohttp.ClientTimeout(total=2)) as response:
                    is_ready = response.status == 200
            except Exception:
                is_ready = False
            (ready_nodes.add if is_ready else ready_nodes.discard)(self)
            await asyncio.sleep(0.25)


async def send_request(
    kind: str,
    method: str,
    path: str,
    body: Any = None,
    expected: tuple[int, ...] = (200,),
    is_write: bool = False,
    uses_sdk: bool = False,
) -> tuple[int, Any]:
    """Retries until there is a definite answer, and records each failed attempt."""
    headers = {"Authorization": f"Bearer {API_KEY}"}
    if is_write and not args.unkeyed and (are_failures_expected or not uses_sdk):
        headers["Idempotency-Key"] = uuid.uuid4().hex
    for _attempt in range(40):
        while not ready_nodes:
            await asyncio.sleep(0.1)
        node, sent_at = random.choice(list(ready_nodes)), time.time()
        try:
            if uses_sdk:
                counts["sdk_write"] += 1
                status, content = await node.send_sdk_write(path.rpartition("/")[2], body, headers)
            else:
                data = None if body is None else orjson.dumps(body)
                async with session.request(method, node.url + path, data=data, headers=headers) as response:
                    status, content = response.status, await response.read()
        except Exception as error:
            status, content = 0, repr(error).encode()
        counts[kind] += 1
        slowest[kind] = max(slowest[kind], round(time.time() - sent_at, 1))
        if status in expected:
            return status, orjson.loads(content)
        if status == 409:
            await asyncio.sleep(0.3)
            continue
        failures.append((kind, status))
        message = f"{kind} {path} via {node.name} {node.label} after {time.time() - sent_at:.1f} s: {status} {content[:330]!r}"
        if len(failures) < 40 and not are_failures_expected:
            log("FAILED " + message)
        if status not in (0, 429, 503):
            raise AssertionError(message)
        await asyncio.sleep(0.5)
    raise AssertionError("no answer: " + message)


def create_row(rng: random.Random, row_id: int, pad_length: int) -> Row:
    return {
        "id": row_id,
        "n": rng.randrange(1000),
        "tag": rng.choice("abcdefgh"),
        "text": " ".join(rng.choices(WORDS, k=6)),
        "pad": rng.randbytes(pad_length).hex(),
        "vector": [rng.randrange(-64, 64) / 8 for _ in range(8)],
    }


class Worker:
    """The only writer of its namespaces, so that its model is exact."""

    def __init__(self, index: int) -> None:
        self.rng, self.prefix = random.Random(args.seed * 1000 + index), f"w{index}-"
        self.index, self.name_count = index, 4
        self.models: dict[str, dict[int, Row]] = {}
        self.versions: collections.Counter[str] = collections.Counter()
        self.read_only: set[str] = set()
        self.pins: list[tuple[str, int, dict[int, Row]]] = []
        self.history: collections.deque[tuple[str, str, str]] = collections.deque(maxlen=12)

    def check_version(self, name: str, response: Any) -> None:
        if response["snapshot_version"] < self.versions[name]:
            report_violation(f"{name}: version {response['snapshot_version']} after {self.versions[name]}")
        self.versions[name] = response["snapshot_version"]

    async def send_write(self, kind: str, name: str, body: Any, affected_count: int | None = None) -> None:
        self.history.append((kind, name, phase))
        _, response = await send_request(
            kind, "POST", f"/v2/namespaces/{name}", body, is_write=True, uses_sdk=self.index % 2 == 0
        )
        self.check_version(name, response)
        if affected_count is not None and response["rows_affected"] != affected_count:
            report_violation(f"{kind} {name}: {response}, expected {affected_count}")

    def compare_rows(self, label: str, rows: list[Row], model: dict[int, Row]) -> None:
        actual = {row["id"]: row for row in rows}
        if actual != model or len(rows) != len(model):
            ids = [i for i in actual.keys() | model.keys() if actual.get(i) != model.get(i)]
            report_violation(
                f"{label}: {len(ids)} rows differ ({len(rows)} read, {len(model)} expected), ids {ids[:5]}; {list(self.history)}"
            )

    async def verify_namespace(self, name: str) -> None:
        query = {"rank_by": ["id", "asc"], "top_k": 5000, "include_attributes": True}
        status, response = await send_request("read_all", "POST", f"/v2/namespaces/{name}/query", query, (200, 404))
        if (status == 200) != (name in self.models):
            report_violation(f"{name}: status {status}; {list(self.history)}")
        elif status == 200:
            self.check_version(name, response)
            self.compare_rows(name, response["rows"], self.models[name])

    async def verify_listing(self) -> None:
        _, response = await send_request("list", "GET", f"/v1/namespaces?prefix={self.prefix}")
        if (listed := {entry["id"] for entry in response["namespaces"]}) != set(self.models):
            report_violation(f"listing {sorted(listed)}, expected {sorted(self.models)}; {list(self.history)}")

    async def verify_all_namespaces(self) -> None:
        for index in range(self.name_count):
            await self.verify_namespace(self.prefix + str(index))
        await self.verify_listing()

    async def run_operation(self) -> None:
        rng = self.rng
        if rng.random() < 0.01 and self.name_count < 9:
            self.name_count += 1
        name = self.prefix + str(rng.randrange(self.name_count))
        path = f"/v2/namespaces/{name}"
        if name not in self.models:
            await self.verify_namespace(name)
            if self.models and rng.random() < 0.75:
                source, kind = rng.choice(list(self.models)), rng.choice(["branch", "branch", "copy"])
                await self.send_write(kind, name, {f"{kind}_from_namespace": source})
                self.models[name] = copy.deepcopy(self.models[source])
            else:
                rows = [create_row(rng, i, 1200) for i in range(500)]
                await self.send_write(
                    "create", name, {"upsert_rows": rows, "schema": SCHEMA, "distance_metric": "euclidean_squared"}
                )
                self.models[name] = {row["id"]: row for row in rows}
            return
        model, ids, tag = self.models[name], rng.sample(range(700), 8), rng.choice("abcdefgh")
        kind = rng.choices(
            [
                "upsert",
                "bulk",
                "patch",
                "delete",
                "delete_by_filter",
                "patch_by_filter",
                "condition",
                "schema",
                "drop",
                "read_only",
                "purge",
                "pin",
                "read_all",
                "search",
                "list",
                "metadata",
            ],
            [10, 3, 4, 4, 2, 2, 3, 1, 1 + self.index % 4, 0.5, 1, 2, 4, 10, 2, 1],
        )[0]
        if name in self.read_only and kind not in ("read_all", "search", "list", "pin", "metadata"):
            kind = "read_only"
        if kind in ("upsert", "bulk"):
            rows = (
                [create_row(rng, i, 50) for i in ids]
                if kind == "upsert"
                else [create_row(rng, i, 2000) for i in rng.sample(range(700), 300)]
            )
            await self.send_write(kind, name, {"upsert_rows": rows}, len(rows))
            model.update({row["id"]: row for row in rows})
        elif kind == "patch":
            patches = [{"id": i, "n": rng.randrange(1000)} for i in ids]
            await self.send_write(kind, name, {"patch_rows": patches}, sum(i in model for i in ids))
            for patch in patches:
                model.get(patch["id"], {}).update(patch)
        elif kind == "delete":
            await self.send_write(kind, name, {"deletes": ids})
            for i in ids:
                model.pop(i, None)
        elif kind == "delete_by_filter":
            matches = [i for i, row in model.items() if row["tag"] == tag and row["n"] < 300]
            await self.send_write(kind, name, {kind: ["And", [["tag", "Eq", tag], ["n", "Lt", 300]]]}, len(matches))
            for i in matches:
                del model[i]
        elif kind == "patch_by_filter":
            matches, value = [i for i, row in model.items() if row["tag"] == tag], rng.randrange(1000)
            await self.send_write(kind, name, {kind: {"filters": ["tag", "Eq", tag], "patch": {"n": value}}}, len(matches))
            for i in matches:
                model[i]["n"] = value
        elif kind == "condition":
            rows = [create_row(rng, i, 50) for i in ids]
            applied = [row for row in rows if row["id"] not in model or model[row["id"]]["n"] < row["n"]]
            await self.send_write(
                kind, name, {"upsert_rows": rows, "upsert_condition": ["n", "Lt", {"$ref_new": "n"}]}, len(applied)
            )
            model.update({row["id"]: row for row in applied})
        elif kind == "schema":
            await self.send_write(
                kind, name, {"schema": {"tag": {"type": "string", "regex": rng.random() < 0.5, "filterable": True}}}
            )
        elif kind == "drop":
            self.history.append((kind, name, phase))
            self.check_version(name, (await send_request(kind, "DELETE", path, is_write=True))[1])
            del self.models[name]
        elif kind == "read_only":
            await send_request(
                kind, "PATCH", f"/v1/namespaces/{name}/metadata", {"read_only": name not in self.read_only}, is_write=True
            )
            self.read_only ^= {name}
        elif kind == "purge":
            self.history.append((kind, name, phase))
            await send_request(kind, "POST", path + "/purge")
        elif kind == "pin":
            _, response = await send_request(kind, "POST", path + "/pin_snapshot")
            self.pins.append((name, response["snapshot_version"], copy.deepcopy(model)))
            if len(self.pins) > 1:
                name, version, model = self.pins.pop(0)
                query = {"rank_by": ["id", "asc"], "top_k": 5000, "include_attributes": True}
                status, response = await send_request(
                    "query_snapshot",
                    "POST",
                    f"/v2/namespaces/{name}/query_snapshot?snapshot_version={version}",
                    query,
                    (200, 404, 410),
                )
                counts[f"query_snapshot_{status}"] += 1
                if status == 200:
                    self.compare_rows(f"pin {name}@{version}", response["rows"], model)
        elif kind == "read_all":
            await self.verify_namespace(name)
        elif kind == "list":
            await self.verify_listing()
        elif kind == "metadata":
            await send_request(kind, "GET", path + "/metadata")
            await send_request("inspect", "GET", f"/admin/namespaces/{name}/inspect")
        elif kind == "search":
            await search_namespace(rng, name, model)

    async def run_operations(self) -> None:
        while is_running:
            try:
                await self.run_operation()
            except AssertionError as error:
                report_violation(f"{error}; {list(self.history)}")
                await asyncio.sleep(1)
            await asyncio.sleep(0.03)


async def search_namespace(rng: random.Random, name: str, model: dict[int, Row]) -> None:
    first, second, vector = rng.choice(WORDS), rng.choice(WORDS), [rng.randrange(-64, 64) / 8 for _ in range(8)]
    queries = [
        {"rank_by": ["text", "BM25", first], "top_k": 2000},
        {"rank_by": ["vector", "ANN", vector], "top_k": 5},
        {"aggregate_by": {"total": ["Sum", "n"]}},
        {"filters": ["text", "ContainsTokenSequence", f"{first} {second}"], "rank_by": ["id", "asc"], "top_k": 2000},
    ]
    results = (await send_request("search", "POST", f"/v2/namespaces/{name}/query", {"queries": queries}))[1]["results"]
    for result, text in ((results[0], first), (results[3], f"{first} {second}")):
        if {row["id"] for row in result["rows"]} != {i for i, row in model.items() if text in row["text"]}:
            report_violation(f"{name}: wrong rows for {text!r}")
    for row in results[1]["rows"]:
        if (
            row["id"] not in model
            or abs(row["$dist"] - sum((a - b) ** 2 for a, b in zip(vector, model[row["id"]]["vector"], strict=False))) > 0.01
        ):
            report_violation(f"{name}: wrong distance {row}")
    if model and results[2]["aggregations"]["total"] != sum(row["n"] for row in model.values()):
        report_violation(f"{name}: wrong sum")


counters: collections.Counter[int] = collections.Counter()


async def increment_counter(row_id: int) -> None:
    """Writes its own row of the namespace `hot`, concurrently with others."""
    while is_running:
        row = create_row(random.Random(), row_id, 10) | {"n": counters[row_id] + 1}
        await send_request(
            "counter", "POST", "/v2/namespaces/hot", {"upsert_rows": [row]}, is_write=True, uses_sdk=row_id % 2 == 0
        )
        counters[row_id] += 1
        await asyncio.sleep(0.05)


async def read_counters() -> None:
    while is_running:
        acknowledged = dict(counters)
        queries = [
            {"rank_by": ["id", "asc"], "top_k": 3, "include_attributes": ["n"]},
            {"rank_by": ["vector", "kNN", [1] * 8], "filters": ["n", "Gte", 0], "top_k": 10},
        ]
        if args.replicas:  # Slow enough to give the namespace read replicas.
            queries += [{"rank_by": ["text", "BM25", " ".join(WORDS)], "top_k": 10}] * 4
        _, response = await send_request("hot_query", "POST", "/v2/namespaces/hot/query", {"queries": queries})
        for row in response["results"][0]["rows"]:
            if row["n"] < acknowledged.get(row["id"], 0):
                report_violation(f"stale strong read: {row}, acknowledged {acknowledged}")
        await asyncio.sleep(0.003)


async def damage_caches() -> None:
    """Overwrites, misplaces, truncates or deletes the files of the cache directories."""
    while is_running and args.damage_caches:
        await asyncio.sleep(1)
        try:
            path = random.choice([path for path in directory.glob("node-*/**/*") if path.is_file()])
            size, kind = (
                min(path.stat().st_size, 40 << 20),
                random.choices(["overwrite", "misplace", "truncate", "delete"], [8, 8, 2, 1])[0],
            )
            with path.open("r+b") as file:
                for _ in range(100 if kind in ("overwrite", "misplace") else 0):
                    file.seek(random.randrange(size) & ~4095)
                    content = file.read(65536) if kind == "misplace" else random.randbytes(8)
                    file.seek(random.randrange(size) & ~4095)
                    file.write(content)
                if kind == "truncate":
                    file.truncate(random.randrange(size))
            if kind == "delete":
                path.unlink()
            counts[f"cache_{kind}"] += 1
        except (OSError, IndexError, ValueError):
            pass


async def interrupt_store() -> None:
    """Kills or pauses the store every 10 to 20 s."""
    while args.interrupt_store:
        await asyncio.sleep(random.uniform(10, 20))
        if not is_running:
            return
        is_kill = random.random() < 0.5
        cluster.store.stop_process() if is_kill else cluster.store.process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(random.choice([0.3, 2, 6, 13]))
        cluster.store.start_process() if is_kill else cluster.store.process.send_signal(signal.SIGCONT)
        counts["store_interruption"] += 1


async def pause_nodes() -> None:
    """Pauses a random node every 4 to 10 s. Use it only with stages that keep the format version."""
    while args.pause_nodes:
        await asyncio.sleep(random.uniform(4, 10))
        if not is_running:
            return
        process = random.choice(nodes).process
        process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(random.choice([0.5, 2, 4, 7]))
        process.send_signal(signal.SIGCONT)
        counts["node_pause"] += 1


async def check_garbage(workers: list[Worker]) -> None:
    for name in [name for worker in workers for name in worker.models] + ["hot"]:
        await send_request("read_only", "PATCH", f"/v1/namespaces/{name}/metadata", {"read_only": False})
        await send_request("drop", "DELETE", f"/v2/namespaces/{name}")
    deadline = time.time() + args.garbage_timeout
    while True:
        await asyncio.sleep(5)
        listings = [cluster.store.send_request("GET", f"/bucket{i}?list-type=2")[1].decode() for i in range(args.buckets)]
        keys = [
            key
            for key in re.findall("<Key>(.*?)</Key>", "".join(listings))
            if not re.search("/head$|!striped$|^store/|^map/", key)
        ]
        if not keys or time.time() > deadline:
            return report_violation(f"{len(keys)} objects remain: {keys[:8]}") if keys else None


async def check_format_version(stage: tuple[str, str]) -> None:
    status = (await send_request("status", "GET", "/admin/status"))[1]["node"]
    expected = int(stage[1] or status["max_format_version"])
    versions = [status["format_version"], *(member["max_format_version"] for member in status["members"])]
    log(f"format version {versions[0]}")
    if versions != [expected] * (args.nodes + 1):
        report_violation(f"the cluster and its members have format versions {versions}, expected {expected}")


async def run_stages() -> None:
    global session, phase, is_running
    context = ssl.create_default_context(cafile=directory / "ca.pem") if args.tls else None
    if context:
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    session = aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=context or True, limit=0), timeout=aiohttp.ClientTimeout(total=90)
    )
    nodes.extend(Node(i, context) for i in range(args.nodes))
    probes = [asyncio.create_task(node.probe_readiness()) for node in nodes]
    for node in nodes:
        node.start_process(stages[0])
    for node in nodes:
        await node.wait_until_ready()
    rng = random.Random(args.seed)
    rows = [create_row(rng, i, 10) | {"n": 0} for i in range(20000)]
    await send_request(
        "create", "POST", "/v2/namespaces/hot", {"upsert_rows": rows, "schema": SCHEMA, "distance_metric": "euclidean_squared"}
    )
    if args.store_faults:
        cluster.set_faults(json.loads(args.store_faults))
    workers = [Worker(i) for i in range(args.workers)]
    loops = [worker.run_operations() for worker in workers] + [increment_counter(i) for i in range(3)]
    loops += [damage_caches(), interrupt_store(), pause_nodes()]
    tasks = [asyncio.create_task(loop) for loop in loops + [read_counters() for _ in range(args.hot_readers)]]
    await asyncio.sleep(args.step_seconds * 1.5)
    for index, stage in enumerate(stages[1:], 1):
        for node in random.Random(args.seed + index).sample(nodes, len(nodes)):
            phase, stopped_at = f"stage {index} {node.name}", time.time()
            metrics = (
                await (await session.get(node.url + "/metrics", headers={"Authorization": f"Bearer {API_KEY}"})).text()
                if args.replicas
                else ""
            )
            counts["replica_reads"] += sum(
                int(float(n)) for n in re.findall(r"^coldtier_replica_reads_total (\S+)", metrics, re.M)
            )
            await node.stop_process(signal.SIGKILL if args.kill else signal.SIGTERM)
            exited_at = time.time()
            await asyncio.sleep(0.3)
            ready_nodes.discard(node)
            node.start_process(stage)
            await node.wait_until_ready()
            log(f"{node.label}: exit {exited_at - stopped_at:.1f} s, ready {time.time() - exited_at:.1f} s")
            await asyncio.sleep(args.step_seconds)
        await check_format_version(stage)
    phase = "last stage"
    await asyncio.sleep(args.step_seconds * 1.5)
    is_running = False
    for result in await asyncio.gather(*tasks, return_exceptions=True):
        if result is not None:
            report_violation(repr(result))
    if args.store_faults:
        cluster.set_faults([])
    await asyncio.sleep(6)
    phase = "read-back"
    await asyncio.gather(*(node.stop_process(signal.SIGTERM) for node in nodes))
    await asyncio.sleep(0.3)
    ready_nodes.clear()
    for node in nodes:
        shutil.rmtree(directory / node.name)
        node.start_process(stages[-1])
    for node in nodes:
        await node.wait_until_ready()
    # More concurrent cold queries of 5,000 rows would exceed the nodes' query memory.
    permits = asyncio.Semaphore(6)

    async def verify_worker(worker: Worker) -> None:
        async with permits:
            await worker.verify_all_namespaces()

    checks = [verify_worker(worker) for worker in workers]
    for result in await asyncio.gather(*checks, return_exceptions=True):
        if result is not None:
            report_violation(repr(result))
    for kind in ("sdk_write", "branch", "copy", "purge"):
        if not counts[kind]:
            report_violation(f"the load has sent no {kind} request")
    if args.garbage_timeout:
        await check_garbage(workers)
    for probe in probes:
        probe.cancel()
    await session.close()


cluster, exit_status = harness.Cluster(stages[-1][0], directory), 2
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
try:
    if args.minio:
        os.environ["COLDTIER_MINIO_BINARY"] = args.minio
        minio_support.start_minio(cluster, [f"bucket{i}" for i in range(args.buckets)])
    else:
        cluster.start_store(args.profile)
    key = {
        "name": "test",
        "sha256": hashlib.sha256(API_KEY.encode()).hexdigest(),
        "namespace_prefixes": [""],
        "permissions": ["read", "write", "admin"],
    }
    (directory / "keys.json").write_text(json.dumps({"keys": [key]}))
    if args.tls:
        subprocess.run(
            """echo subjectAltName=IP:127.0.0.1 > extensions
            openssl req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out ca.pem -subj /CN=ca -days 2
            openssl req -newkey rsa:2048 -nodes -keyout node.key -out node.csr -subj /CN=node
            openssl x509 -req -in node.csr -CA ca.pem -CAkey ca.key -CAcreateserial -out node.pem -extfile extensions""",
            shell=True,
            cwd=directory,
            check=True,
            capture_output=True,
        )
    asyncio.run(run_stages())
    log(
        f"{sum(counts.values())} requests {dict(counts)}\nslowest {dict(slowest)}\nfailed attempts {dict(collections.Counter(failures))}"
    )
    warnings = collections.Counter(
        re.sub(r"[0-9a-f]{8,}|\d+", "N", line[28:])[:170]
        for path in directory.glob("node-*.log")
        for line in path.read_text(errors="replace").splitlines()
        if re.search("WARN|ERROR|panic", line) and "slow" not in line
    )
    for line, count in warnings.most_common(12):
        print(f"  {count} x {line}")
    exit_status = int(bool(violations or failures and not are_failures_expected))
    print(f"BROKEN: {len(violations)} wrong answers, {len(failures)} failed attempts" if exit_status else "holds")
except Exception:
    traceback.print_exc()
finally:
    for process in [node.process for node in nodes if hasattr(node, "process")] + [server.process for server in cluster.servers]:
        process.kill()
        process.wait()
    for path in directory.iterdir():
        if path.is_dir():
            shutil.rmtree(path, ignore_errors=True)
    print(f"logs: {directory}") if args.keep or exit_status else shutil.rmtree(directory)
sys.exit(exit_status)
