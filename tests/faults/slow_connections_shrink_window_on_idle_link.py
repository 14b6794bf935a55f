#!/usr/bin/env python3
"""A proxy limits each connection to the store to 1 MB/s, but not their sum. A node gets 3 cold queries a second.

95% of them must succeed within 3 s. The control omits the limit.
"""

import asyncio
import contextlib
import time

from shaped_cluster import SHAPED, STORE_PORT, Cluster, Node, compute_quantile, create_parser, run_check

PROXY_PORT = STORE_PORT + 1
LATENCY_MAX, GOOD_SHARE_MIN = 3.0, 0.95


class ThrottlingProxy:
    bytes_per_second = float("inf")

    async def copy_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_limited: bool) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(32768):
                writer.write(data)
                await writer.drain()
                await asyncio.sleep(len(data) / self.bytes_per_second if is_limited else 0)

    async def serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        store_reader, store_writer = await asyncio.open_connection("127.0.0.1", STORE_PORT)
        await asyncio.gather(self.copy_stream(reader, store_writer, False), self.copy_stream(store_reader, writer, True))


async def check_queries(cluster: Cluster) -> str | None:
    options, proxy, start_node = cluster.options, ThrottlingProxy(), cluster.start_node

    def start_proxied_node(node: Node) -> None:
        suffix = f"?endpoint=http://10.{SHAPED}.0.2:{PROXY_PORT}"
        node.command = [word + suffix if word.startswith("--store=") else word for word in node.command]
        start_node(node)

    # The proxy must listen in the network namespace of the store before the node starts.
    cluster.network.create_links()
    vars(cluster.network)["create_links"] = lambda: None
    vars(cluster)["start_node"] = start_proxied_node
    server = await asyncio.start_server(proxy.serve_connection, "0.0.0.0", PROXY_PORT, backlog=4096)
    await cluster.start_processes()
    await cluster.load_namespaces()
    await cluster.set_link_rate(0)
    await cluster.drop_caches()
    if not options.control:
        proxy.bytes_per_second = options.connection_rate * 1e6

    async def measure_query(index: int, name: str) -> tuple[int, float]:
        await asyncio.sleep(1 + index / options.query_rate)
        url, started_at = f"{cluster.nodes[0].client_url}/v2/namespaces/{name}/query", time.monotonic()
        status, _ = await cluster.send_request("POST", url, cluster.namespaces[name].queries[index][1])
        return status, time.monotonic() - started_at

    results = await asyncio.gather(*(measure_query(index, name) for index, name in enumerate(cluster.namespaces)))
    server.close()
    latencies = [latency for status, latency in results if status == 200]
    good_share = sum(latency <= LATENCY_MAX for latency in latencies) / len(results)
    summary = (
        f"{good_share:.0%} of {len(results)} queries succeeded within 3 s, and {len(results) - len(latencies)} failed; "
        f"median {compute_quantile(latencies, 0.5):.1f} s, maximum {compute_quantile(latencies, 1):.1f} s"
    )
    print(summary)
    return summary if good_share < GOOD_SHARE_MIN else None


if __name__ == "__main__":
    parser = create_parser(__doc__, node_count=1, namespaces_per_node=50, query_rate=3)
    parser.add_argument("--connection-rate", type=float, default=1, help="MB/s of each connection to the store")
    run_check(check_queries, parser)
