#!/usr/bin/env python3
"""Run two commit protocols against the simulated store: a swapped head and a numbered log.

    coldtier simstore --data-dir DIRECTORY --listen 127.0.0.1:9000 &
    experiments/commit-log/compare.py http://127.0.0.1:9000

The payloads are zeros with the sizes of a 50,000-row namespace. Segment uploads are the same in
both protocols and are left out. A cold open loads everything that a query needs to plan its reads.
"""

import json
import re
import statistics
import sys
import time
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor

ROOT_BYTES = 140_000
SAVE_BYTES = 22_000
# The saves that fill the tail. The log then writes a checkpoint, and both flush to a segment.
SAVES_PER_FLUSH = 24
SAVE_COUNT = 96
STORE_URL = sys.argv[1]
POOL = ThreadPoolExecutor(32)


def send_request(
    method: str, path: str, body: bytes | None = None, headers: dict[str, str] | None = None
) -> tuple[bytes, str]:
    request = urllib.request.Request(STORE_URL + path, body, headers or {}, method=method)
    with urllib.request.urlopen(request) as response:
        return response.read(), response.headers.get("ETag", "")


class SwappedHead:
    def __init__(self) -> None:
        self.path = f"/bucket/{uuid.uuid4()}/head"
        self.condition = {"If-None-Match": "*"}

    def commit_save(self, number: int) -> None:
        body = b"%d" % number + bytes(ROOT_BYTES + SAVE_BYTES * (number % SAVES_PER_FLUSH + 1))
        self.condition = {"If-Match": send_request("PUT", self.path, body, self.condition)[1]}

    def open_namespace(self) -> None:
        send_request("GET", self.path)


class NumberedLog:
    """Keys descend, so one page of a listing has the newest entries and their checkpoint."""

    def __init__(self) -> None:
        self.prefix = f"{uuid.uuid4()}/"

    def commit_save(self, number: int) -> None:
        is_checkpoint = number % SAVES_PER_FLUSH == 0
        body = bytes(SAVE_BYTES + ROOT_BYTES * is_checkpoint)
        path = f"/bucket/{self.prefix}{10**9 - number:010}"
        send_request("PUT", path, body, {"If-None-Match": "*"})

    def open_namespace(self) -> None:
        path = f"/bucket?list-type=2&max-keys={SAVES_PER_FLUSH}&prefix={self.prefix}"
        keys = re.findall("<Key>(.*?)</Key>", send_request("GET", path)[0].decode())
        newest_number = 10**9 - int(keys[0][-10:])
        needed_keys = keys[: newest_number % SAVES_PER_FLUSH + 1]
        list(POOL.map(lambda key: send_request("GET", f"/bucket/{key}"), needed_keys))


def read_totals() -> dict[str, float]:
    return json.loads(send_request("GET", "/_admin/counters")[0])["total"]


def main() -> None:
    samples: dict[tuple[str, str], list[list[float]]] = {}
    protocols = [SwappedHead(), NumberedLog()]
    for number in range(SAVE_COUNT):
        for protocol in protocols:
            for step in ["commit", "cold open"]:
                before, start = read_totals(), time.perf_counter()
                protocol.commit_save(number) if step == "commit" else protocol.open_namespace()
                milliseconds, after = (time.perf_counter() - start) * 1e3, read_totals()
                names = ["request_count", "request_bytes", "response_bytes", "cost_dollars"]
                sample = [milliseconds, *(after[name] - before[name] for name in names)]
                samples.setdefault((type(protocol).__name__, step), []).append(sample)
    for (name, step), rows in samples.items():
        times, requests, sent, received, dollars = zip(*rows, strict=True)
        print(
            f"{name} {step}: p50 {statistics.median(times):.0f} ms, max {max(times):.0f} ms,"
            f" {statistics.mean(requests):.1f} requests,"
            f" {(statistics.mean(sent) + statistics.mean(received)) / 1e3:.0f} KB,"
            f" ${statistics.mean(dollars) * 1e6:.2f} per million"
        )


if __name__ == "__main__":
    main()
