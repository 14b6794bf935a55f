#!/usr/bin/env python3
"""A node must be demoted if its link drops from 200 to 12 MB/s while it loses its cache.

From 5 to 20 s after the fault, 98% of the queries through the other nodes must succeed within 2 s.
The control omits the loss of the cache.
"""

from shaped_cluster import Cluster, create_parser, run_check

FAULT_START, MEASUREMENT_START, MEASUREMENT_END = 5, 10, 25
GOOD_SHARE_MIN = 0.98


async def check_demotion(cluster: Cluster) -> str | None:
    await cluster.start_traffic()
    slow_node = cluster.nodes[1]
    await cluster.sleep_until(FAULT_START)
    cluster.network.set_link_rate(cluster.options.slow_rate, [slow_node.machine])
    if not cluster.options.control:
        await cluster.drop_caches([slow_node])
    await cluster.sleep_until(MEASUREMENT_END + 10)
    await cluster.stop_traffic()
    assert cluster.send_delay_max < 1, f"the send delay was {cluster.send_delay_max:.2f} s"
    calls = cluster.select_calls(MEASUREMENT_START, MEASUREMENT_END)
    queries = [call for call in calls if call.node_index != slow_node.index]
    good_share = sum(call.is_good() for call in queries) / len(queries)
    delays = [time - FAULT_START for time, sample in cluster.samples if sample["slow_members"]]
    demotion = f"demotion after {delays[0]:.0f} s" if delays else "no demotion in 30 s"
    summary = f"{demotion}; {good_share:.1%} of the queries through the other nodes succeeded within 2 s"
    print(summary)
    return summary if good_share < GOOD_SHARE_MIN else None


if __name__ == "__main__":
    defaults = {"node_count": 4, "link_rate": 200, "query_rate": 40, "zipf_exponent": 0, "interval": 2.5}
    parser = create_parser(__doc__, **defaults, namespaces_per_node=24)
    parser.add_argument("--slow-rate", type=float, default=12, help="MB/s of the link of node 1")
    run_check(check_demotion, parser)
