#!/usr/bin/env python3
"""The nodes' or the store's links carry less than the queries need for 40 s, and then enough.

While the demand exceeds the links, 85% of them must carry answered queries or loads, and loads a quarter. 99% of the
refusals must take under 1 s, 99% of the answers under 2 s, and 99% of the writes must succeed. No running node may be
evicted or demoted. From 10 s after the end, 99% of the queries must take under 600 ms. The control has no trigger.

The latencies and shares of the first 10 s, which contain the backlog from before the overload's detection, are not judged.
"""

import asyncio
import multiprocessing
import random
import signal
from collections.abc import Iterator
from dataclasses import replace
from multiprocessing.connection import Connection
from typing import Any

import aiohttp

from shaped_cluster import SHAPED, Call, Cluster, Node, compute_quantile, create_parser, run_check, run_command

TRIGGER_TIME, ONSET_END, OVERLOAD_END, RECOVERY_END, END_TIME = 5.5, 15, 45, 55, 60
RESTORED_LINK_RATE = 200
# Each generator writes its own ids.
GENERATOR_SEQUENCE_COUNT = 1_000_000


class Generators:
    """Processes that share the traffic of `cluster`. One event loop falls behind the retries of an overload."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.context = cluster, multiprocessing.get_context("fork")
        self.receiving_flags = self.context.Array("b", [True] * len(cluster.nodes), lock=False)
        self.pipes: list[Connection] = []
        self.attempts: list[Call] = []

    def set_receiving(self, node: Node, is_receiving: bool) -> None:
        self.receiving_flags[node.index] = is_receiving

    async def start_processes(self) -> None:
        for index in range(self.cluster.options.generator_count):
            receiver, sender = self.context.Pipe(duplex=False)
            self.context.Process(target=self.run_process, args=(index, sender), daemon=True).start()
            self.pipes.append(receiver)

    def run_process(self, index: int, sender: Connection) -> None:
        asyncio.set_event_loop(loop := asyncio.new_event_loop())
        loop.run_until_complete(self.send_calls(index))
        cluster = self.cluster
        checks = (dict(cluster.acknowledged_ids), cluster.violations, cluster.recalls, cluster.send_delay_max)
        sender.send((cluster.calls, self.attempts, *checks))

    async def send_calls(self, index: int) -> None:
        cluster = self.cluster
        send_call, send_write = cluster.send_call, cluster.send_write

        async def record_attempt(call: Call, path: str, body: Any, **options: Any) -> Any:
            for node in cluster.nodes:
                node.receives_requests = bool(self.receiving_flags[node.index])
            sent_at = cluster.get_time()
            response = await send_call(call, path, body, **options)
            self.attempts.append(replace(call, sent_at=sent_at, latency=cluster.get_time() - sent_at))
            return response

        vars(cluster)["send_call"] = record_attempt
        vars(cluster)["send_write"] = lambda call, sequence: send_write(call, index * GENERATOR_SEQUENCE_COUNT + sequence)
        # The parent still uses the connections of the inherited session.
        self.inherited_session = cluster.session
        cluster.session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), headers=cluster.session.headers)
        cluster.options.seed += 1000 * index
        cluster.random = random.Random(cluster.options.seed)
        cluster.query_rate /= cluster.options.generator_count
        task = asyncio.create_task(Cluster.generate_calls(cluster))
        await cluster.sleep_until(END_TIME)
        task.cancel()
        await asyncio.gather(*cluster.tasks)

    async def collect_results(self) -> None:
        cluster = self.cluster
        for pipe in self.pipes:
            calls, attempts, acknowledged_ids, violations, recalls, send_delay = await asyncio.to_thread(pipe.recv)
            cluster.calls += calls
            cluster.violations += violations
            cluster.recalls += recalls
            cluster.send_delay_max = max(cluster.send_delay_max, send_delay)
            self.attempts += attempts
            for name, ids in acknowledged_ids.items():
                cluster.acknowledged_ids[name] |= ids


def set_store_link_rate(cluster: Cluster, rate: float) -> None:
    """Limits what the store and the clients send to `rate` MB/s for each node."""
    bytes_per_second = int(rate * 1e6 * len(cluster.nodes))
    limit = int(bytes_per_second * cluster.options.queue_ms / 1000)
    network = cluster.network
    # The queue is in the router: one in the sender's namespace would block its sockets instead of dropping packets.
    if "store" not in run_command(f"ip -n {network.router} link"):
        run_command(f"ip -n {network.router} link add store up type ifb")
        run_command(f"tc -n {network.router} qdisc add dev h0p{SHAPED} ingress")
        action = "u32 match u32 0 0 action mirred egress redirect dev store"
        run_command(f"tc -n {network.router} filter add dev h0p{SHAPED} ingress {action}")
    qdisc = f"root tbf rate {bytes_per_second}bps burst {max(65536, bytes_per_second // 500)} limit {limit}"
    run_command(f"tc -n {network.router} qdisc replace dev store {qdisc}")


async def restart_nodes(cluster: Cluster, generators: Generators, nodes: list[Node], signal_number: int) -> None:
    """Restarts `nodes` with empty disks."""

    async def restart_node(node: Node) -> None:
        generators.set_receiving(node, False)
        node.receives_requests = False
        node.send_signal(signal_number)
        node.command = [word + "-new" if word.startswith("--cache-dir=") else word for word in node.command]
        await asyncio.sleep(8 if signal_number == signal.SIGKILL else 0)
        await cluster.restart_node(node)
        generators.set_receiving(node, True)

    await asyncio.gather(*map(restart_node, nodes))


async def run_trigger(cluster: Cluster, generators: Generators) -> None:
    await cluster.sleep_until(TRIGGER_TIME)
    if cluster.options.control:
        return
    if cluster.options.trigger == "cache-loss":
        await cluster.drop_caches()
    elif cluster.options.trigger == "zone-return":
        zone = [node for node in cluster.nodes if node.machine % cluster.options.zone_count == 1]
        await restart_nodes(cluster, generators, zone, signal.SIGKILL)
    else:
        for node in cluster.nodes:
            if cluster.get_time() < OVERLOAD_END - 10:
                await restart_nodes(cluster, generators, [node], signal.SIGTERM)


def measure_targets(cluster: Cluster, attempts: list[Call]) -> Iterator[tuple[str, float, bool]]:
    """Yields the name and the figure of each target, and whether it is met."""
    options, interval = cluster.options, int(cluster.options.interval)
    link_rate = 1e6 * (options.store_link_rate or options.link_rate)
    queries = [call for call in attempts if not call.is_write and TRIGGER_TIME <= call.sent_at < OVERLOAD_END]
    # The links are the limit in an interval in which a tenth of the attempts are refused.
    starts = [
        start
        for start in range(ONSET_END, OVERLOAD_END, interval)
        if compute_quantile([call.status == 429 for call in queries if start <= call.sent_at < start + interval], 0.9)
    ]
    if starts and options.trigger == "cache-loss":
        load_rate = sum(cluster.compute_rate("prefetch_bytes_total", start, start + interval) for start in starts)
        ends = [(call, call.sent_at + call.latency) for call in cluster.calls if call.status == 200]
        byte_count = sum(call.storage_bytes for call, end in ends if end // interval * interval in starts)
        load_share = load_rate / len(starts) / link_rate
        useful_share = load_share + byte_count / len(starts) / interval / len(cluster.nodes) / link_rate
        yield "useful share of the link", useful_share, useful_share >= 0.85
        yield "loads' share", load_share, load_share >= 0.25
    for name, status, latency_max in (("refusals' p99", 429, 1.0), ("answers' p99", 200, 2.0)):
        calls = [call for call in queries if call.status == status]
        onset_latency = compute_quantile([call.latency for call in calls if call.sent_at < ONSET_END], 0.99)
        print(f"{name} in the first 10 s: {onset_latency:.3g}")
        latency = compute_quantile([call.latency for call in calls if call.sent_at >= ONSET_END] or [0.0], 0.99)
        yield name, latency, latency <= latency_max
    failed_share = sum(call.status not in (200, 429) for call in queries) / len(queries)
    yield "share of other errors", failed_share, failed_share <= 0.01
    # No write to a killed node can succeed.
    write_share = cluster.compute_write_share(TRIGGER_TIME + 5 * (options.trigger == "zone-return"), END_TIME)
    yield "share of successful writes", write_share, write_share >= 0.99
    last_sample = cluster.samples[-1][1]
    logs = "".join(node.log_path.read_text(errors="replace") for node in cluster.nodes)
    killed_count = logs.count("evicting an unresponsive member") if options.trigger == "zone-return" else 0
    removal_count = last_sample["demotions"] + last_sample["evictions"] - min(killed_count, len(cluster.nodes) // 3)
    yield "evictions and demotions of running nodes", removal_count, removal_count == 0
    later_calls = cluster.select_calls(RECOVERY_END, END_TIME)
    latency = compute_quantile([call.latency if call.status == 200 else float("inf") for call in later_calls], 0.99)
    yield "p99 after the recovery", latency, latency <= 0.6


async def check_targets(cluster: Cluster) -> str | None:
    options = cluster.options
    generators: list[Generators] = []

    async def start_generators() -> None:
        generators.append(Generators(cluster))
        await generators[0].start_processes()

    vars(cluster)["generate_calls"] = start_generators
    await cluster.start_traffic()
    if options.store_link_rate:
        set_store_link_rate(cluster, options.store_link_rate)
    await cluster.sleep_until(1)
    trigger = asyncio.create_task(run_trigger(cluster, generators[0]))
    await cluster.sleep_until(OVERLOAD_END)
    await cluster.set_link_rate(RESTORED_LINK_RATE)
    if options.store_link_rate:
        set_store_link_rate(cluster, RESTORED_LINK_RATE)
    await trigger
    await generators[0].collect_results()
    await cluster.stop_traffic()
    assert cluster.send_delay_max < 1, f"a generator fell {cluster.send_delay_max:.1f} s behind"
    misses = []
    for name, value, is_met in measure_targets(cluster, generators[0].attempts):
        print(f"{name}: {value:.3g}")
        misses += [] if is_met else [f"{name} is {value:.3g}"]
    return "; ".join(misses)


if __name__ == "__main__":
    parser = create_parser(
        __doc__,
        nodes_per_machine=2,
        bucket_count=8,
        link_rate=10,
        mtu=9000,
        zipf_exponent=0.5,
        memory_cache_size="128MiB",
        disk_cache_size="1GiB",
        interval=5,
    )
    parser.add_argument("--trigger", choices=["cache-loss", "deploy", "zone-return"], default="cache-loss")
    parser.add_argument("--store-link-rate", type=float, default=0, help="MB/s of the store's link, for each node")
    parser.add_argument("--generator-count", type=int, default=3, help="processes that send the traffic")
    run_check(check_targets, parser)
