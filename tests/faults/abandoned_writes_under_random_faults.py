"""Promise: an abandoned write never overwrites a newer acknowledged one.

In each trial a client sends a write of a new row and gives up within 100 ms. Within another 50 ms, a second client
writes that row through a random node. A trial counts if the first write had no result and the second is acknowledged.
The rows are read after the last write's deadline.

Faults: each socket loses 2% of its incoming packets, the nodes' wall clocks run up to 8% apart and step every 2 s, and
threads pause for up to 100 ms in socket calls and clock reads. --control has none of them, and closes its connections.
--trials=N (default 2000) sets the trials that count, and --rate=N (200) those that start in a second.
Requires Linux and `cc`.
"""

import asyncio
import contextlib
import ctypes
import json
import random
import socket
import struct
import subprocess
import sys
import time
from collections import Counter
from dataclasses import dataclass
from email.parser import BytesHeaderParser
from typing import Any
from urllib.parse import urljoin

from harness import Cluster, Server, run_check, wait_until
from peer_proxy import wait_until_balanced

NAMESPACE_COUNT, PAGE_ROW_COUNT = 24, 10_000
CLOCK_RATES = [0.96, 1.0, 1.04]
LOSS_PERCENT = 2
# Exceeds the deadline of a write.
LINGER_SECONDS = 12
RESPONSE_TIMEOUT_SECONDS = 15
CONFIRMATION_HEADER = "Prefer: respond-async, return=representation\r\n"

# What the node sees after the first client has given up:
#   silent: nothing, but for retransmissions of the request. The close and all later packets are lost.
#   closed: a close, unless that packet is lost.
#   hidden: an open connection, as behind a proxy. This client sends CONFIRMATION_HEADER.
#   late:   like hidden, and the request arrives only after the newer write's acknowledgement.
MODE_WEIGHTS = {"silent": 5, "closed": 2, "hidden": 2, "late": 1}

SO_ATTACH_FILTER = 26
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <linux/filter.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

static const int64_t SECOND = 1000000000;
static int64_t start_time;
static double clock_rate;

static int64_t read_clock(clockid_t clock) {
    struct timespec value;
    syscall(SYS_clock_gettime, clock, &value);
    return value.tv_sec * SECOND + value.tv_nsec;
}

/* SplitMix64's finalizer. */
static uint64_t compute_hash(uint64_t value) {
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
    value = (value ^ value >> 27) * 0x94d049bb133111eb;
    return value ^ value >> 31;
}

__attribute__((constructor)) static void read_settings(void) {
    start_time = read_clock(CLOCK_REALTIME);
    clock_rate = atof(getenv("CLOCK_RATE"));
}

/* A thread runs for 200 ms between two pauses, so that they do not depend on how often it polls. */
static void pause_thread(int mean_call_count) {
    static __thread int64_t resumed_time;
    int64_t now = read_clock(CLOCK_MONOTONIC);
    uint64_t random = compute_hash(now);
    if (random % mean_call_count || now < resumed_time + SECOND / 5) return;
    usleep((random >> 32) % 100000);
    resumed_time = read_clock(CLOCK_MONOTONIC);
}

/* Every 2 s the offset changes: by up to 600 ms, or in one of 16 periods by up to 12 minutes. */
int clock_gettime(clockid_t clock, struct timespec *value) {
    if (clock != CLOCK_REALTIME) return syscall(SYS_clock_gettime, clock, value);
    pause_thread(2000);
    int64_t elapsed = read_clock(clock) - start_time;
    uint64_t random = compute_hash(start_time + elapsed / (2 * SECOND));
    int64_t offset_max = random % 16 ? SECOND * 3 / 10 : 720 * SECOND;
    int64_t offset = (int64_t)((random >> 4) % (2 * offset_max)) - offset_max;
    int64_t time = start_time + (int64_t)(elapsed * clock_rate) + offset;
    *value = (struct timespec){time / SECOND, time % SECOND};
    return 0;
}

int getsockopt(int fd, int level, int name, void *value, socklen_t *length) {
    pause_thread(200);
    return syscall(SYS_getsockopt, fd, level, name, value, length);
}

ssize_t recv(int fd, void *buffer, size_t length, int flags) {
    ssize_t count = syscall(SYS_recvfrom, fd, buffer, length, flags, 0, 0);
    if (count > 0) pause_thread(1000);
    return count;
}

ssize_t writev(int fd, const struct iovec *buffers, int count) {
    pause_thread(1000);
    return syscall(SYS_writev, fd, buffers, count);
}

/* The accepted sockets of clients and peers inherit the filter. */
int listen(int fd, int backlog) {
    struct sock_filter instructions[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, SKF_AD_OFF + SKF_AD_RANDOM),
        BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, UINT32_MAX / 100 * LOSS_PERCENT, 1, 0),
        BPF_STMT(BPF_RET | BPF_K, 0),
        BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
    };
    struct sock_fprog program = {4, instructions};
    if (setsockopt(fd, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program)) abort();
    return syscall(SYS_listen, fd, backlog);
}
"""


def get_option(name: str, default: int) -> int:
    return next((int(option.split("=")[1]) for option in sys.argv if option.startswith(f"--{name}=")), default)


def set_packet_loss(connection: socket.socket, loss_percent: int) -> None:
    """Attaches the filter of LIBRARY_SOURCE."""
    threshold = (2**32 - 1) * loss_percent // 100
    instructions = [(0x20, 0, 0, 2**32 - 0x1000 + 56), (0x35, 1, 0, threshold), (6, 0, 0, 0), (6, 0, 0, 2**32 - 1)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *fields) for fields in instructions))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HL", 4, ctypes.addressof(program)))


class Connection:
    def __init__(self, node: Server, loss_percent: int) -> None:
        self.port, self.socket = node.port, socket.socket()
        self.socket.setblocking(False)
        set_packet_loss(self.socket, loss_percent)

    async def connect_socket(self) -> None:
        await asyncio.get_running_loop().sock_connect(self.socket, ("127.0.0.1", self.port))

    async def receive_bytes(self) -> bytes:
        if data := await asyncio.get_running_loop().sock_recv(self.socket, 1 << 16):
            return data
        raise ConnectionError("the node closed the connection")

    async def send_request(self, method: str, path: str, body: str = "", headers: str = "") -> tuple[int, str]:
        """Returns the status and the `Location`."""
        request = f"{method} {path} HTTP/1.1\r\nHost: node\r\n{headers}Content-Length: {len(body)}\r\n\r\n{body}"
        await asyncio.get_running_loop().sock_sendall(self.socket, request.encode())
        response = b""
        while b"\r\n\r\n" not in response:
            response += await self.receive_bytes()
        head, content = response.split(b"\r\n\r\n", 1)
        fields = BytesHeaderParser().parsebytes(head.split(b"\r\n", 1)[1])
        while len(content) < int(fields["content-length"]):
            content += await self.receive_bytes()
        return int(head.split()[1]), urljoin(path, fields.get("location", ""))

    async def send_write(self, path: str, body: str, is_confirming: bool) -> int:
        headers = CONFIRMATION_HEADER if is_confirming else ""
        status, location = await self.send_request("POST", path, body, headers)
        while status == 202:
            status, location = await self.send_request("GET", location, headers=headers)
        return status

    def reset_socket(self) -> None:
        """Leaves no socket in TIME_WAIT, which would exhaust the ports."""
        if self.socket.fileno() >= 0:
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self.socket.close()


@dataclass
class Trial:
    row_id: int
    mode: str
    timeout_ms: float
    gap_ms: float
    node_indexes: tuple[int, int]
    is_newer_confirming: bool
    newer_status: int = 0

    def get_namespace(self) -> str:
        return f"trials-{self.row_id % NAMESPACE_COUNT}"

    async def send_write(self, connection: Connection, value: str, is_confirming: bool) -> int:
        body = json.dumps({"upsert_rows": [{"id": self.row_id, "value": value}]})
        return await connection.send_write(f"/v2/namespaces/{self.get_namespace()}", body, is_confirming)


async def run_trial(trial: Trial, nodes: list[Server], loss_percent: int, results: list[Trial]) -> None:
    """Adds `trial` to `results` once its newer write has ended, unless its first write has a result."""
    older, newer = (Connection(nodes[index], loss_percent) for index in trial.node_indexes)
    try:
        async with asyncio.timeout(RESPONSE_TIMEOUT_SECONDS):
            await newer.connect_socket()
            await older.connect_socket()
            if trial.row_id // NAMESPACE_COUNT % 2:
                await older.send_request("GET", "/healthz")
        if trial.mode != "late":
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(trial.timeout_ms / 1000):
                    await trial.send_write(older, "abandoned", is_confirming=trial.mode == "hidden")
                return
        if trial.mode == "silent":
            set_packet_loss(older.socket, 100)
        elif trial.mode == "closed":
            older.socket.close()
        await asyncio.sleep(trial.gap_ms / 1000)
        with contextlib.suppress(OSError):
            async with asyncio.timeout(RESPONSE_TIMEOUT_SECONDS):
                trial.newer_status = await trial.send_write(newer, "newer", trial.is_newer_confirming)
        results.append(trial)
        newer.reset_socket()
        if trial.mode == "late":
            body = json.dumps({"upsert_rows": [{"id": trial.row_id, "value": "abandoned"}]})
            async with asyncio.timeout(RESPONSE_TIMEOUT_SECONDS):
                await older.send_request("POST", f"/v2/namespaces/{trial.get_namespace()}", body, CONFIRMATION_HEADER)
        await asyncio.sleep(LINGER_SECONDS)
    except OSError:
        pass
    finally:
        older.reset_socket()
        newer.reset_socket()


def create_trial(row_id: int, is_control: bool) -> Trial:
    return Trial(
        row_id=row_id,
        mode="closed" if is_control else random.choices(list(MODE_WEIGHTS), list(MODE_WEIGHTS.values()))[0],
        timeout_ms=round(100 ** random.random(), 1),
        gap_ms=round(50 ** random.random() - 1, 1),
        node_indexes=(random.randrange(len(CLOCK_RATES)), random.randrange(len(CLOCK_RATES))),
        is_newer_confirming=random.random() < 0.5,
    )


async def run_trials(nodes: list[Server], is_control: bool) -> list[Trial]:
    trial_count, rate = get_option("trials", 2000), get_option("rate", 200)
    results, started_count, started_at = list[Trial](), 0, time.monotonic()
    async with asyncio.TaskGroup() as tasks:
        while started_count % 100 or sum(trial.newer_status == 200 for trial in results) < trial_count:
            assert started_count < 2 * trial_count + 10 * rate, Counter(trial.newer_status for trial in results)
            trial, loss_percent = create_trial(started_count, is_control), 0 if is_control else LOSS_PERCENT
            tasks.create_task(run_trial(trial, nodes, loss_percent, results))
            started_count += 1
            await asyncio.sleep(started_at + started_count / rate - time.monotonic())
    print(f"{started_count} trials started in {time.monotonic() - started_at:.0f} s")
    return results


def read_values(node: Server, namespace: str) -> dict[int, str]:
    values: dict[int, str] = {}
    response: tuple[int, Any] = (0, None)

    def read_next_page() -> bool:
        nonlocal response
        query = {"rank_by": ["id", "asc"], "top_k": PAGE_ROW_COUNT, "include_attributes": ["value"]}
        response = node.send_query(namespace, query | {"filters": ["id", "Gt", max(values)]} if values else query)
        return response[0] == 200

    while True:
        assert wait_until(read_next_page), response
        values |= {row["id"]: row["value"] for row in response[1]["rows"]}
        if len(response[1]["rows"]) < PAGE_ROW_COUNT:
            return values


def check_newer_writes_survive(cluster: Cluster, is_control: bool) -> str | None:
    library_path = str(cluster.directory / "faults.so")
    command = ["cc", "-shared", "-fPIC", "-O1", f"-DLOSS_PERCENT={LOSS_PERCENT}", "-x", "c", "-o", library_path, "-"]
    subprocess.run(command, input=LIBRARY_SOURCE.encode(), check=True)
    cluster.start_store()
    for rate in CLOCK_RATES:
        cluster.start_node(environment={} if is_control else {"LD_PRELOAD": library_path, "CLOCK_RATE": str(rate)})
    wait_until_balanced(cluster.nodes)
    results = asyncio.run(run_trials(cluster.nodes, is_control))
    values: dict[int, str] = {}
    for namespace in {trial.get_namespace() for trial in results}:
        values |= read_values(cluster.nodes[0], namespace)
    trials = [trial for trial in results if trial.newer_status == 200]
    lost_trials = [trial for trial in trials if values.get(trial.row_id) != "newer"]
    print("statuses of the newer writes:", dict(Counter(trial.newer_status for trial in results)))
    for mode, count in sorted(Counter(trial.mode for trial in trials).items()):
        mode_trials = [trial for trial in lost_trials if trial.mode == mode]
        print(f"{mode}: {len(mode_trials)} of {count} lost", *mode_trials[:3], sep="\n  ")
    return f"{len(lost_trials)} of {len(trials)} acknowledged writes were lost" if lost_trials else None


run_check(check_newer_writes_survive)
