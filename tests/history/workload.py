"""Clients that record each call, with the times and statuses of its attempts, as a line of JSON."""

import asyncio
import base64
import itertools
import math
import random
import ssl
import struct
import time
from collections import deque
from contextvars import ContextVar
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO
from urllib.parse import urljoin

import aiohttp
import httpx2
import orjson
import turbopuffer

from affected_ids import may_lose_ids
from cluster import ENCRYPTION
from consistency import is_key_refusal, may_have_applied
from model import ATTRIBUTES, FIRST_BALLAST_ID, Json
from promotion import convert_to_monotonic
from unions import build_union_query, list_union_records

ROW_IDS = list(range(6))
BALLAST_ROW_COUNT = 12000
BALLAST_DIMENSIONS = 256
# The number of copies of each row, and the random bytes of each. In a "wide" namespace, a patch of two rows builds outside the
# commit. In a "bulk" one, other nodes can also build the upsert of one row and the merge of four.
COPY_LAYOUTS = {"wide": (100, 33_000), "bulk": (1500, 2400)}
BULK_WRITER_COUNT = 5
# nginx's default `client_max_body_size`.
NGINX_BODY_BYTES_MAX = 1 << 20
UNKNOWN_WRITE_COUNT_MAX = 3
UNION_READER_COUNT = 3
FINAL_TIMEOUT_SECONDS = 90
SCHEMA: Json = {
    "stamp": {"type": "uint"},
    "group": {"type": "int"},
    "text": {"type": "string", "full_text_search": True},
    "padding": {"type": "string", "filterable": False},
}
PREFER_HEADER = {"Prefer": "respond-async, return=representation"}
POLL_FAILURE_COUNT_MAX = 5
# After this time, a repeated poll finds no receipt, and is an ambiguous retry.
RECEIPT_SECONDS, BUSY_RECEIPT_SECONDS = 120, 10
# A namespace is busy from 256 receipts. The margin covers the attempts in flight, those of the SDK, and the purges.
BUSY_ATTEMPT_COUNT = 128
# It hides a third of the rows, and no ballast.
TOKEN_FILTER = ["group", "Lt", 2]
# The methods of the HTTP requests of the current task's SDK call.
SDK_METHODS: ContextVar[list[str]] = ContextVar("SDK_METHODS")
SDK_USES_PROXY: ContextVar[bool] = ContextVar("SDK_USES_PROXY")


@dataclass
class WorkloadOptions:
    directory: Path
    ports: list[int]
    proxy_ports: dict[str, int]
    use_tls: bool
    has_backup: bool
    has_encryption: bool
    has_earlier_release: bool
    seed: int
    namespace_count: int
    pause_seconds: float
    # The client process also has one namespace of each of these kinds.
    large_kinds: list[str]


def encode_vector(elements: list[float]) -> str:
    return base64.b64encode(struct.pack(f"<{len(elements)}f", *elements)).decode()


class BalancingTransport(httpx2.AsyncBaseTransport):
    """Sends each request of the SDK, including each poll, to any node or proxy."""

    def __init__(self, recorder: "Recorder", transport: httpx2.AsyncHTTPTransport) -> None:
        self.recorder, self.transport = recorder, transport

    async def handle_async_request(self, request: httpx2.Request) -> httpx2.Response:
        SDK_METHODS.get().append(request.method)
        proxy_ports = self.recorder.options.proxy_ports
        if proxy_ports and SDK_USES_PROXY.get():
            is_large = int(request.headers.get("Content-Length", 0)) > NGINX_BODY_BYTES_MAX
            ports = [port for name, port in proxy_ports.items() if not (is_large and name == "nginx-default")]
            request.url = request.url.copy_with(port=self.recorder.generator.choice(ports))
            return await self.transport.handle_async_request(request)
        node = self.recorder.choose_node()
        request.url = request.url.copy_with(port=self.recorder.options.ports[node])
        try:
            return await self.transport.handle_async_request(request)
        except httpx2.TransportError:
            self.recorder.avoided_until[node] = time.monotonic() + 1
            raise


class Recorder:
    def __init__(self, options: WorkloadOptions, worker_index: int, output: BinaryIO) -> None:
        self.options, self.output = options, output
        self.generator = random.Random(options.seed * 1000 + worker_index)
        # Decides about tokens and affected ids, so that they change no other request of a seed.
        self.extra_generator = random.Random(f"extra-{options.seed}-{worker_index}")
        self.stamps = itertools.count((worker_index + 1) * 10**9)
        self.is_stopping = False
        context = ssl.create_default_context(cafile=options.directory / "ca.pem") if options.use_tls else True
        self.urls = [f"{'https' if options.use_tls else 'http'}://127.0.0.1:{port}" for port in options.ports]
        self.session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, ssl=context))
        # Otherwise aiohttp repeats a DELETE after a lost connection, and the record lacks an attempt.
        self.session._retry_connection = False
        transport = BalancingTransport(self, httpx2.AsyncHTTPTransport(verify=context))
        self.sdk_client = turbopuffer.AsyncTurbopuffer(
            base_url=self.urls[0],
            api_key="unused",
            timeout=6,
            http_client=httpx2.AsyncClient(transport=transport, trust_env=False),
        )
        self.late_polls: set[asyncio.Task[None]] = set()
        self.avoided_until = [0.0] * len(self.urls)
        # The namespaces that a query of several may name.
        self.union_names: list[str] = []
        self.token: str | None = None

    async def create_token(self) -> None:
        """Only an earlier release, which may have no tokens, may refuse it."""
        body = orjson.dumps({"namespaces": ["*"], "filters": TOKEN_FILTER, "expires_in_seconds": 86_400})
        attempt, content, _ = await self.send_attempt("POST", "/v1/tokens", body, 15)
        self.token = content.get("token")
        if not self.token:
            assert self.options.has_earlier_release, f"the creation of the token has failed: {attempt}"
            print(f"no query uses a token, since its creation has failed: {attempt}", flush=True)

    def should_add_token_query(self) -> bool:
        return bool(self.token) and self.extra_generator.random() < 0.25

    def get_credentials(self, uses_token: bool) -> tuple[dict[str, str], Json]:
        """Returns the headers of a query, and the fields of its record."""
        return ({"Authorization": f"Bearer {self.token}"}, {"token_filter": TOKEN_FILTER}) if uses_token else ({}, {})

    def choose_node(self) -> int:
        """Prefers the nodes without a recent connection failure, as a load balancer does."""
        now = time.monotonic()
        indexes = [index for index, until in enumerate(self.avoided_until) if until < now]
        return self.generator.choice(indexes if indexes and self.generator.random() < 0.98 else range(len(self.urls)))

    async def send_attempt(
        self, method: str, path: str, body: bytes | None, timeout: float, headers: dict[str, str] | None = None
    ) -> tuple[list[Any], Json, bool]:
        """Returns [node, start, end, status, code, message], the response body and whether to retry."""
        node, start = self.choose_node(), time.monotonic()
        try:
            async with asyncio.timeout(timeout):
                async with self.session.request(method, self.urls[node] + path, data=body, headers=headers) as response:
                    content = orjson.loads(await response.read())
        except (TimeoutError, aiohttp.ClientError) as error:
            code = (
                "connect"
                if isinstance(error, aiohttp.ClientConnectorError)
                else "timeout"
                if isinstance(error, TimeoutError)
                else "reset"
            )
            if code == "timeout" and timeout < 1:
                code = "abandoned"
            else:
                self.avoided_until[node] = time.monotonic() + 1
            await asyncio.sleep(0)  # The transport closes its socket in the next iteration.
            return [node, start, time.monotonic(), 0, code, ""], {}, True
        status = response.status
        code, message = ("", "") if status in (200, 202) else (content.get("code"), content.get("error", "")[:300])
        if status == 202:
            content["location"] = urljoin(path, response.headers["Location"])
        should_retry = (status in (408, 409, 429) or status >= 500) and response.headers.get("x-should-retry") != "false"
        return [node, start, time.monotonic(), status, code, message], content, should_retry

    async def send_sdk_call(
        self, method: str, path: str, body: Json | None, may_abandon: bool, receipt_seconds: float
    ) -> tuple[list[list[Any]], Json, int]:
        """Uses the SDK's default retries, and returns the attempts, the response body and the number of polls.

        Earlier attempts are recorded as one with an unknown outcome. Repeated polls count as such only if the call fails
        or outlasts its receipt.
        """
        start, methods = time.monotonic(), list[str]()
        SDK_METHODS.set(methods)
        is_abandoned = may_abandon and self.generator.random() < 0.2
        try:
            async with asyncio.timeout(self.generator.uniform(0.005, 0.25) if is_abandoned else None):
                response = await getattr(self.sdk_client, method.lower())(path, body=body, cast_to=httpx2.Response)
        except turbopuffer.APIStatusError as error:
            response = error.response
        except (turbopuffer.APIConnectionError, TimeoutError) as error:
            await asyncio.sleep(0)
            code = "abandoned" if isinstance(error, TimeoutError) else "sdk"
            return [[-1, start, time.monotonic(), 0, code, repr(error)]], {}, methods.count("GET")
        # A proxy's own errors are HTML.
        content = response.json() if "json" in response.headers.get("Content-Type", "") else {"code": "proxy"}
        end = time.monotonic()
        may_lack_receipt = response.is_error or end - start >= receipt_seconds
        is_retried = methods.count(method) > 1 or (may_lack_receipt and methods.count("GET") > 1)
        attempts = [[-1, start, end, 0, "sdk", ""]] * is_retried
        attempts.append([-1, start, end, response.status_code, content.get("code", ""), content.get("error", "")[:300]])
        return attempts, content, methods.count("GET")

    async def send_late_poll(self, location: str) -> None:
        """Delivers the poll of a call that has ended, as a proxy may. Nobody follows its response."""
        await asyncio.sleep(self.generator.choice([0.3, 1, 4, 15]) * self.generator.random())
        await self.send_attempt("GET", location, None, 4)

    async def send_confirmed_call(
        self, method: str, path: str, body: bytes | None, may_abandon: bool
    ) -> tuple[list[list[Any]], Json, int]:
        """Sends the write once and repeats only its polls, so it applies at most once. Returns what `send_sdk_call` does.

        The attempts are the failed requests and the last one, each with the start of the call.
        """
        attempt, content, should_retry = await self.send_attempt(method, path, body, 15, PREFER_HEADER)
        start, attempts, poll_count, location = attempt[1], list[list[Any]](), 0, None
        while attempt[3] == 202 or (location and should_retry and len(attempts) < POLL_FAILURE_COUNT_MAX):
            if attempt[3] == 202:
                location = content["location"]
            else:
                attempts.append([attempt[0], start, *attempt[2:]])
                await asyncio.sleep(self.generator.uniform(0, 0.1 * 2 ** len(attempts)))
            assert location
            choice = self.generator.uniform(0, 0.5) if may_abandon else 1
            if choice < 0.03:
                return [*attempts, [attempt[0], start, attempt[2], 202, "polled" if poll_count else "", ""]], {}, poll_count
            if choice < 0.15:
                task = asyncio.create_task(self.send_late_poll(location))
                self.late_polls.add(task)
                task.add_done_callback(self.late_polls.discard)
                if choice < 0.09:
                    return [*attempts, [attempt[0], start, time.monotonic(), 0, "abandoned", ""]], {}, poll_count
                # The late poll may start an attempt whose outcome this client does not see.
                attempts.append([attempt[0], start, time.monotonic(), 0, "abandoned", ""])
            elif choice < 0.25:
                await asyncio.sleep(self.generator.expovariate(1 / 0.5))
            timeout = self.generator.uniform(0.005, 0.25) if self.generator.random() < 0.15 else self.generator.choice([2, 4, 15])
            attempt, content, should_retry = await self.send_attempt("GET", location, None, timeout)
            poll_count += 1
        return [*attempts, [attempt[0], start, *attempt[2:]]], content, poll_count

    async def run_union_reader(self) -> None:
        while not self.is_stopping:
            await asyncio.sleep(self.generator.expovariate(1 / self.options.pause_seconds))
            if len(self.union_names) >= 2:
                names = self.generator.sample(self.union_names, min(self.generator.randint(2, 4), len(self.union_names)))
                path, body, details = build_union_query(self.generator, names, ["id", "Lt", FIRST_BALLAST_ID])
                for uses_token in [False, True] if self.should_add_token_query() else [False]:
                    headers, token_fields = self.get_credentials(uses_token)
                    attempt, content, _ = await self.send_attempt("POST", path, orjson.dumps(body), 4, headers)
                    for record in list_union_records(names, attempt, content, details | token_fields):
                        self.write_record(record)

    def write_record(self, record: Json) -> None:
        self.output.write(orjson.dumps(record, option=orjson.OPT_APPEND_NEWLINE))


class NamespaceWorkload:
    def __init__(self, recorder: Recorder, name: str, kind: str) -> None:
        """README.md describes each `kind`."""
        self.recorder, self.name, self.kind, self.generator = recorder, name, kind, recorder.generator
        self.path = f"/v2/namespaces/{name}"
        self.dimensions = BALLAST_DIMENSIONS if kind == "hot" else self.generator.choice([0, 4])
        # The row with the text `wordK` is at distance K² from the first vector.
        self.vectors = [encode_vector([index] + [0.0] * (self.dimensions - 1)) for index in range(3)]
        self.abandons_polls = self.generator.random() < 0.5
        self.copy_count, self.padding_bytes = COPY_LAYOUTS.get(kind, (1, 0))
        self.slot: int | None = None
        self.stops_at = time.monotonic() + (self.generator.uniform(0.5, 6) if kind == "new" else math.inf)
        self.repeatable_writes: deque[tuple[str, str, bytes | None, dict[str, str], Json, bool]] = deque(maxlen=20)
        self.unknown_end_times: list[float] = []
        self.barrier_lock = asyncio.Lock()
        self.write_attempt_count = 0
        self.latest_version = 0
        self.latest_stamps: dict[int, int] = {}
        self.pinned_version: int | None = None
        self.backups: list[tuple[str, list[Any]]] = []

    def is_running(self) -> bool:
        return not self.recorder.is_stopping and time.monotonic() < self.stops_at

    def get_receipt_seconds(self) -> float:
        is_busy = self.write_attempt_count >= BUSY_ATTEMPT_COUNT
        return BUSY_RECEIPT_SECONDS if is_busy or self.recorder.options.has_earlier_release else RECEIPT_SECONDS

    def build_row(self, row_id: int, stamp: int) -> Json:
        group = self.generator.randrange(3)
        row: Json = {"id": row_id, "stamp": stamp, "group": group, "text": f"word{stamp % 3}"}
        if self.generator.random() < 0.3:
            row["extra"] = f"value{stamp}"
        if self.dimensions:
            row["vector"] = self.vectors[stamp % 3]
        return row

    def build_upsert(self, row_ids: list[int], stamp: int) -> Json:
        body: Json = {"upsert_rows": [self.build_row(row_id, stamp) for row_id in row_ids], "schema": SCHEMA}
        body |= {"encryption": ENCRYPTION} if self.recorder.options.has_encryption else {}
        return body | ({"distance_metric": "euclidean_squared"} if self.dimensions else {})

    def build_write(self) -> Json:
        generator, stamp = self.generator, next(self.recorder.stamps)
        first, second, third = generator.sample(ROW_IDS, 3)
        condition = ["stamp", "Eq", self.latest_stamps.get(first, 0)]
        group_filter = ["group", "Eq", generator.randrange(3)]
        patch = {"stamp": stamp, "group": generator.randrange(3)}
        match generator.choices(range(12), [25, 10, 10, 10, 5, 4, 5, 6, 5, 5, 2, 2])[0]:
            case 0:
                return self.build_upsert([first, second], stamp)
            case 1:
                return self.build_upsert([first], stamp) | {"upsert_condition": condition}
            case 2:
                return {"patch_rows": [{"id": first, **patch}]}
            case 3:
                return {"patch_rows": [{"id": first, **patch}], "patch_condition": condition}
            case 4:
                return {"deletes": [first], "delete_condition": ["stamp", "Lt", stamp]}
            case 5:
                return {"delete_by_filter": ["And", [group_filter, ["stamp", "Lt", stamp]]]}
            case 6:
                return {"patch_by_filter": {"filters": group_filter, "patch": generator.choice([patch, {"stamp": stamp}])}}
            case 7:
                return self.build_upsert([first], stamp) | {"delete_by_filter": group_filter}
            case 8:
                return self.build_upsert([first], stamp) | {"deletes": [second], "patch_rows": [{"id": third, **patch}]}
            case 9:
                condition = ["stamp", "Lt", {"$ref_new": "stamp"}]
                return self.build_upsert([first, second], stamp) | {"upsert_condition": condition}
            case 10:
                return {"schema": {"extra": {"drop": True}}}
            case _:
                return {"schema": {"extra": {"type": "string", "full_text_search": generator.random() < 0.5}}}

    def add_copies(self, body: Json) -> Json:
        """Repeats each operation by id of `body` for the copies of its row."""
        offsets, body = range(0, self.copy_count * FIRST_BALLAST_ID, FIRST_BALLAST_ID), dict(body)
        for field in ("upsert_rows", "patch_rows"):
            if field in body:
                body[field] = [row | {"id": row["id"] + offset} for row in body[field] for offset in offsets]
        for row in body.get("upsert_rows", []):
            row["padding"] = base64.b64encode(self.generator.randbytes(self.padding_bytes)).decode()
        if "deletes" in body:
            body["deletes"] = [row_id + offset for row_id in body["deletes"] for offset in offsets]
        return body

    async def send_write(self, body: Json, mode: str, kind: str = "write", route: str = "", **details: Any) -> bool:
        """`mode` is "single", "abandon", "retry" (as the SDKs), "keyed", "persistent" (keyed, unlimited), "sdk" or "confirmed"."""
        if kind == "write" and self.recorder.extra_generator.random() < 0.4:
            body = body | {"return_affected_ids": True}
        recorder, wire_body = self.recorder, body
        if self.copy_count > 1:
            wire_body = self.add_copies(body)
        elif "upsert_rows" in body and mode != "persistent" and self.generator.random() < 0.02:
            padding = base64.b64encode(self.generator.randbytes(720_000)).decode()
            wire_body = body | {"upsert_rows": [body["upsert_rows"][0] | {"padding": padding}, *body["upsert_rows"][1:]]}
        method, path = {"delete": ("DELETE", self.path), "read_only": ("PATCH", f"/v1/namespaces/{self.name}/metadata")}.get(
            kind, ("POST", self.path + route)
        )
        is_keyed = mode in ("keyed", "persistent")
        encoded, poll_count = None if kind == "delete" else orjson.dumps(wire_body), 0
        if mode == "sdk":
            details["uses_proxy"] = bool(recorder.options.proxy_ports) and self.generator.random() < 0.6
            SDK_USES_PROXY.set(details["uses_proxy"])
            attempts, content, poll_count = await recorder.send_sdk_call(
                method, path, None if kind == "delete" else wire_body, self.abandons_polls, self.get_receipt_seconds()
            )
        elif mode == "confirmed":
            attempts, content, poll_count = await recorder.send_confirmed_call(method, path, encoded, self.abandons_polls)
        else:
            attempts = []
            headers = {"Idempotency-Key": str(next(recorder.stamps))} if is_keyed else {}
            for retry_count in range({"single": 1, "abandon": 1, "persistent": 200}.get(mode, 5)):
                is_abandoned = mode == "abandon" or (mode in ("retry", "keyed") and self.generator.random() < 0.15)
                timeout = self.generator.uniform(0.005, 0.25) if is_abandoned else self.generator.choice([2, 4, 15])
                if mode == "retry":
                    headers["x-stainless-retry-count"] = str(retry_count)
                attempt, content, should_retry = await recorder.send_attempt(method, path, encoded, timeout, headers)
                attempts.append(attempt)
                if is_keyed and attempt[3] == 200 and self.copy_count == 1:
                    self.repeatable_writes.append((method, path, encoded, headers, content, may_lose_ids(body)))
                if not should_retry and not (mode == "persistent" and is_key_refusal(attempt)):
                    break
                await asyncio.sleep(self.generator.uniform(0, min(0.8, 0.1 * 2**retry_count)))
        recorded_body = {key: value for key, value in body.items() if value is not SCHEMA}
        if "upsert_rows" in body:
            recorded_body["upsert_rows"] = [row | {"vector": None} for row in body["upsert_rows"]]
        content.pop("performance", None)
        self.write_attempt_count += len(attempts)
        details["receipt_seconds"] = self.get_receipt_seconds()
        record = {"namespace": self.name, "kind": kind, "is_keyed": is_keyed, "attempts": attempts}
        record |= {"route": route, "mode": mode, "poll_count": poll_count, "abandons_polls": self.abandons_polls}
        recorder.write_record(record | {"body": recorded_body, "response": content, "copy_count": self.copy_count} | details)
        if attempts[-1][3] == 200:
            self.latest_version = max(self.latest_version, content["snapshot_version"])
            return True
        if any(map(may_have_applied, attempts)):
            self.unknown_end_times.append(attempts[-1][2])
        return False

    async def repeat_keyed_write(self) -> None:
        method, path, body, headers, expected, may_omit_ids = self.repeatable_writes.popleft()
        attempt, content, _ = await self.recorder.send_attempt(method, path, body, 15, headers)
        record = {"namespace": self.name, "kind": "repeat", "attempts": [attempt], "may_lose_ids": may_omit_ids}
        self.recorder.write_record(record | {"response": content, "expected_response": expected})

    async def send_barrier(self) -> None:
        """Commits a write that overlaps every other, which bounds the checker's search."""
        async with self.barrier_lock:
            start, stamp = time.monotonic(), next(self.recorder.stamps)
            body = self.build_upsert(ROW_IDS, stamp) | {"patch_rows": [{"id": 99, "stamp": stamp}]}
            if await self.send_write(body, "persistent", is_barrier=True):
                self.unknown_end_times = [end for end in self.unknown_end_times if end > start]
            else:
                await self.send_write({"read_only": False}, "persistent", "read_only")

    async def send_query(
        self, level: str, name: str | None = None, *, uses_token: bool = False, **details: Any
    ) -> list[Any] | None:
        """`level` is "strong", "eventual", "minimum", "pinned" or "as_of" (of `details["pinned_version"]`). Returns the rows."""
        generator = self.recorder.extra_generator if uses_token else self.generator
        path = f"/v2/namespaces/{name or self.name}/query"
        group, word = generator.randrange(3), f"word{generator.randrange(3)}"
        id_filter = ["id", "Lt", FIRST_BALLAST_ID]
        queries: list[Json] = [
            {"filters": id_filter, "top_k": 20, "exclude_attributes": ["padding"] + ["vector"] * bool(self.dimensions)},
            {"filters": ["group", "Eq", group], "top_k": 20},
            {"rank_by": ["text", "BM25", word], "top_k": 20},
            {"filters": ["group", "Gte", 0], "aggregate_by": {"count": ["Count"], "sum": ["Sum", "stamp"]}},
        ]
        if self.copy_count > 1 or generator.random() < 0.5:
            queries[1]["filters"], queries[2]["filters"] = ["And", [id_filter, queries[1]["filters"]]], id_filter
        if self.dimensions:
            queries.append({"rank_by": ["vector", "ANN", self.vectors[0]], "filters": id_filter, "top_k": 20})
        if self.kind == "hot":
            queries.append({"rank_by": ["vector", "kNN", self.vectors[0]], "filters": ["group", "Eq", -1], "top_k": 1})
        body: Json = {"queries": queries}
        if level == "eventual":
            details["staleness"] = generator.choice([1, 5, 60, 3600])
            body["consistency"] = {"level": "eventual", "max_staleness_seconds": details["staleness"]}
        elif level == "minimum":
            details |= {"staleness": 60, "minimum_version": self.latest_version}
            body["consistency"] = {"level": "eventual", "min_snapshot_version": self.latest_version}
        elif level == "pinned":
            details["pinned_version"] = self.pinned_version
            path += f"_snapshot?snapshot_version={self.pinned_version}"
        elif level == "as_of":
            path += f"?as_of={details['pinned_version']}"
        headers, token_fields = self.recorder.get_credentials(uses_token)
        timeout = 8 if level == "pinned" else 4
        attempt, content, _ = await self.recorder.send_attempt("POST", path, orjson.dumps(body), timeout, headers)
        record: Json = {
            "namespace": self.name,
            "kind": "backup_query" if name else "query",
            "level": level,
            "attempts": [attempt],
        }
        rows = None
        if attempt[3] == 200:
            results = [result.get("rows") for result in content["results"]]
            rows = [[*map(row.get, ATTRIBUTES)] for row in results[0]]
            record |= {"version": content["snapshot_version"], "rows": rows, "group": group, "word": word}
            record |= {"group_ids": [row["id"] for row in results[1]], "word_ids": [row["id"] for row in results[2]]}
            record |= {"scores": [row["$dist"] for row in results[2]], "aggregations": content["results"][3]["aggregations"]}
            record["copy_count"] = self.copy_count
            if self.dimensions:
                record["neighbors"] = [[row["$dist"], row["id"]] for row in results[4]]
            if not name and "pinned_version" not in details:
                self.latest_version = max(self.latest_version, content["snapshot_version"])
                self.latest_stamps = self.latest_stamps if token_fields else {row[0]: row[1] for row in rows}
        elif level == "pinned" and attempt[3] in (404, 410):
            self.pinned_version = None
        self.recorder.write_record(record | details | token_fields)
        return rows

    async def send_metadata_request(self, kind: str) -> None:
        if kind == "pin" and self.slot is None:
            _, content, _ = await self.recorder.send_attempt("GET", f"/admin/namespaces/{self.name}/inspect", None, 8)
            if (slot := content.get("slot")) is None:
                return
            self.slot = slot
        method, path = {
            "metadata": ("GET", f"{self.path}/metadata"),
            "pin": ("POST", f"{self.path}/pin_snapshot"),
            "purge": ("POST", f"{self.path}/purge"),
            "listing": ("GET", f"/v1/namespaces?prefix={self.name}"),
        }[kind]
        attempt, content, _ = await self.recorder.send_attempt(method, path, None, 15 if kind == "purge" else 8)
        record: Json = {"namespace": self.name, "kind": kind, "attempts": [attempt], "is_final": self.recorder.is_stopping}
        if attempt[3] == 200 and kind == "listing":
            record["is_listed"] = any(entry["id"] == self.name for entry in content["namespaces"])
        elif attempt[3] == 200 and kind != "purge":
            record |= {"version": content["snapshot_version"], "is_read_only": content.get("read_only", False)}
            if kind == "pin":
                self.pinned_version, record["slot"] = content["snapshot_version"], self.slot
        self.recorder.write_record(record)

    async def create_backup(self) -> None:
        name = f"backup-{self.name}-{next(self.recorder.stamps)}"
        source = self.generator.choice([self.name] * 3 + [backup[0] for backup in self.backups[-1:]])
        body = orjson.dumps({self.generator.choice(["branch_from_namespace"] * 3 + ["copy_from_namespace"]): source})
        expected_rows = dict(self.backups).get(source)
        attempt, _, _ = await self.recorder.send_attempt("POST", f"/v2/namespaces/{name}", body, 15)
        if attempt[3] != 200:
            return
        for _ in range(20):
            rows = await self.send_query("strong", name, backup=name, clone_times=attempt[1:3], expected_rows=expected_rows)
            if rows is not None:
                self.backups.append((name, rows))
                break
            await asyncio.sleep(0.5)
        if len(self.backups) > 3:
            name, _ = self.backups.pop(self.generator.randrange(3))
            attempt, _, _ = await self.recorder.send_attempt("DELETE", f"/v2/namespaces/{name}", None, 15)
            self.recorder.write_record({"namespace": self.name, "kind": "backup_deletion", "backup": name, "attempts": [attempt]})

    async def read_backup_store(self) -> None:
        """Restores the namespace from the backup store under a new name, and records the rows of that."""
        _, status, _ = await self.recorder.send_attempt("GET", "/admin/backup", None, 4)
        if not status.get("complete_until"):
            return
        name, body = f"restored-{self.name}-{next(self.recorder.stamps)}", orjson.dumps({"source_namespace": self.name})
        attempt, _, _ = await self.recorder.send_attempt("POST", f"/v2/namespaces/{name}/restore_from_backup", body, 15)
        times = [convert_to_monotonic(status["complete_until"]), attempt[2]]
        if attempt[3] == 200:
            await self.send_query("strong", name, backup_times=times)
        else:
            record = {"namespace": self.name, "kind": "backup_restore", "attempts": [attempt], "backup_times": times}
            self.recorder.write_record(record)
        await self.recorder.send_attempt("DELETE", f"/v2/namespaces/{name}", None, 15)

    async def use_restore_point(self, mode: str) -> None:
        """Queries a restore point, and may restore it in place, from the store or from the backup store."""
        listing, content, _ = await self.recorder.send_attempt("GET", f"{self.path}/restore_points", None, 4)
        if not content.get("restore_points"):
            return
        point = self.generator.choice(content["restore_points"])
        as_of, lifetime = {"as_of": point["snapshot_version"]}, [listing[1], convert_to_monotonic(point["expires_at"])]
        rows = await self.send_query("as_of", pinned_version=as_of["as_of"], lifetime=lifetime)
        if rows is not None and self.kind in ("lifecycle", "new") and len(self.unknown_end_times) < UNKNOWN_WRITE_COUNT_MAX:
            route = self.generator.choice(["/restore", "/restore", "/restore_from_backup"])
            await self.send_write(as_of, mode, "restore", route, rows=rows, replaces=True)

    async def run_lifecycle_client(self) -> None:
        """Is the only client that uses the backups, so none is deleted during its use."""
        generator = self.generator
        while self.is_running():
            await asyncio.sleep(generator.expovariate(1 / 2))
            if self.repeatable_writes and self.kind != "idle":
                await self.repeat_keyed_write()
            choice, mode = generator.random(), generator.choice(["keyed", "single", "retry", "sdk", "confirmed"])
            if self.recorder.options.has_backup and generator.random() < 0.4:
                await (self.read_backup_store() if generator.random() < 0.3 else self.use_restore_point(mode))
            if self.recorder.options.has_encryption and self.kind != "idle" and generator.random() < 0.05:
                # A rotation changes no row, so the model omits it.
                body = orjson.dumps({"encryption": ENCRYPTION})
                await self.recorder.send_attempt("PATCH", f"/v1/namespaces/{self.name}/metadata", body, 15)
            if choice < 0.2:
                await self.create_backup()
            elif choice < 0.5 and self.backups:
                name, rows = generator.choice(self.backups)
                await self.send_query("strong", name, backup=name, expected_rows=rows)
            elif choice < 0.53:
                await self.send_metadata_request("purge")
            elif self.kind not in ("lifecycle", "new") or len(self.unknown_end_times) >= UNKNOWN_WRITE_COUNT_MAX:
                continue
            elif choice < 0.63:
                await self.send_write({"read_only": True}, mode, "read_only")
                await self.send_write({"read_only": False}, "persistent", "read_only")
            elif choice < 0.75 and self.backups:
                name, rows = generator.choice(self.backups)
                field = generator.choice(["branch_from_namespace", "copy_from_namespace"])
                await self.send_write(
                    {field: {"source_namespace": name, "replace": True}}, mode, "restore", rows=rows, replaces=True
                )
            else:
                await self.send_write({}, mode, "delete")
                if self.backups and generator.random() < 0.6:
                    name, rows = generator.choice(self.backups)
                    field = generator.choice(["branch_from_namespace", "copy_from_namespace"])
                    await self.send_write({field: name}, mode, "restore", rows=rows)

    async def run_writer(self, pause_seconds: float) -> None:
        while self.is_running():
            await asyncio.sleep(min(self.generator.expovariate(1 / pause_seconds), 30))
            if self.barrier_lock.locked():
                await asyncio.sleep(0.2)
            elif len(self.unknown_end_times) >= UNKNOWN_WRITE_COUNT_MAX:
                await self.send_barrier()
            else:
                mode = self.generator.choices(
                    ["single", "abandon", "retry", "keyed", "sdk", "confirmed"], [15, 5, 15, 15, 25, 25]
                )[0]
                await self.send_write(self.build_write(), mode)

    async def run_bulk_writer(self) -> None:
        """Sends bursts of upserts, with pauses in which the namespace may settle."""
        while self.is_running():
            await asyncio.sleep(self.generator.choice([1, 4, 10]))
            if len(self.unknown_end_times) >= UNKNOWN_WRITE_COUNT_MAX:
                await self.send_barrier()
            row_ids = self.generator.choices(ROW_IDS, k=BULK_WRITER_COUNT)
            bodies = [self.build_upsert([row_id], next(self.recorder.stamps)) for row_id in row_ids]
            modes = self.generator.choices(["single", "retry", "keyed", "sdk", "confirmed"], k=BULK_WRITER_COUNT + 1)
            await asyncio.gather(*map(self.send_write, [*bodies, self.build_write()], modes))

    async def run_reader(self, pause_seconds: float) -> None:
        levels, weights = (
            ["strong", "eventual", "minimum", "pinned", "metadata", "listing", "pin"],
            [68, 12, 6, 8, 4, 1.5, 0.5],
        )
        while self.is_running():
            await asyncio.sleep(self.generator.expovariate(1 / pause_seconds))
            level = self.generator.choices(levels, weights)[0]
            if level in ("metadata", "listing", "pin"):
                await self.send_metadata_request(level)
            elif level != "pinned" or self.pinned_version is not None:
                await self.send_query(level)
                if level != "pinned" and self.recorder.should_add_token_query():
                    await self.send_query(level, uses_token=True)

    async def run_clients(self) -> None:
        if self.kind != "new":
            await self.send_barrier()
        if self.kind == "hot":
            row_ids = range(FIRST_BALLAST_ID, FIRST_BALLAST_ID + BALLAST_ROW_COUNT)
            vectors = (encode_vector([self.generator.random() for _ in range(self.dimensions)]) for _ in row_ids)
            rows = [{"id": row_id, "group": -1, "vector": vector} for row_id, vector in zip(row_ids, vectors, strict=True)]
            body = orjson.dumps({"upsert_rows": rows})
            while (await self.recorder.send_attempt("POST", self.path, body, 60))[0][3] != 200:
                await asyncio.sleep(1)
        if self.kind != "new" and self.copy_count == 1:
            self.recorder.union_names.append(self.name)
        pause = self.recorder.options.pause_seconds
        readers = [self.run_reader(0.04) for _ in range(8)] if self.kind == "hot" else [self.run_reader(pause) for _ in range(2)]
        write_pause = {"wide": 2, "idle": 20}.get(self.kind, pause * 8)
        writers = [self.run_bulk_writer()] if self.kind == "bulk" else [self.run_writer(write_pause) for _ in range(3)]
        await asyncio.gather(*readers, *writers, self.run_lifecycle_client())
        await self.send_query("strong", is_final=self.recorder.is_stopping)
        await self.send_metadata_request("listing")
        for name, rows in self.backups:
            await self.send_query("strong", name, backup=name, expected_rows=rows)


async def run_namespace(recorder: Recorder, name: str, kind: str) -> None:
    for index in itertools.takewhile(lambda _: not recorder.is_stopping, itertools.count()):
        await NamespaceWorkload(recorder, f"{name}-{index:04}", kind).run_clients()


async def record_workload(options: WorkloadOptions, worker_index: int) -> None:
    """Runs until the file `stop` exists in the output directory."""
    with (options.directory / f"history-{worker_index}.jsonl").open("wb") as output:
        recorder = Recorder(options, worker_index, output)
        await recorder.create_token()
        small_kinds = itertools.cycle(["plain", "lifecycle", "new", "plain", "idle"])
        kinds = list(itertools.islice(small_kinds, options.namespace_count)) + options.large_kinds
        clients = asyncio.gather(
            *(
                run_namespace(recorder, f"{kind}-{options.seed}-{worker_index}-{index:03}", kind)
                for index, kind in enumerate(kinds)
            ),
            *(recorder.run_union_reader() for _ in range(UNION_READER_COUNT)),
        )
        while not (options.directory / "stop").exists() and not clients.done():
            await asyncio.sleep(0.2)
        recorder.is_stopping = True
        await asyncio.wait_for(clients, FINAL_TIMEOUT_SECONDS)
        await asyncio.gather(*recorder.late_polls)
        await recorder.session.close()
