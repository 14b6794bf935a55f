#!/usr/bin/env python3
"""Print the counters of a Linux machine, and of its node, as one line of JSON each second.

    scripts/sample_machine.py --seconds 300 --url http://127.0.0.1:8080 > machine-7.jsonl

Run it on every machine of a benchmark. `report_time.py` reads the files. `COLDTIER_API_KEY` is the
key for the node's metrics.
"""

import argparse
import json
import os
import time
import urllib.request
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TCP_COUNTERS = ["ActiveOpens", "PassiveOpens", "OutSegs", "RetransSegs"]
METRICS = {
    "process_cpu_seconds_total": "node_cpu_seconds",
    'query_duration_seconds_count{cache_temperature="cold"}': "cold_query_count",
    'query_duration_seconds_count{cache_temperature="warm"}': "warm_query_count",
    'query_duration_seconds_count{cache_temperature="hot"}': "hot_query_count",
    'query_duration_seconds_sum{cache_temperature="cold"}': "cold_query_seconds",
    'storage_class_bytes_total{class="foreground"}': "foreground_bytes",
    'storage_class_bytes_total{class="bulk"}': "bulk_bytes",
    "storage_hedges_total": "hedge_count",
    "storage_retries_total": "retry_count",
    'storage_requests_total{operation="get"}': "get_count",
    "disk_cache_bytes": "disk_cache_bytes",
    'storage_throttles_total{operation="get"}': "throttle_count",
    "storage_overloads_total": "overload_count",
    "storage_queued_requests": "queued_request_count",
    "read_fallbacks_total": "fallback_count",
    "replica_reads_total": "replica_read_count",
    "process_resident_bytes": "resident_bytes",
    "members": "member_count",
    "slow_members": "slow_member_count",
    "owned_slots": "slot_count",
}


def read_machine_counters(interface: str) -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    counters = {f"{state}_ticks": float(t) for state, t in zip(CPU_STATES, ticks, strict=True)}
    statistics = Path("/sys/class/net", interface, "statistics")
    for name in ["rx_bytes", "tx_bytes"]:
        counters[name] = float((statistics / name).read_text())
    disks = Path("/sys/block").glob("*/stat")
    counters["disk_busy_ms"] = max(float(disk.read_text().split()[9]) for disk in disks)
    lines = Path("/proc/net/snmp").read_text().splitlines()
    tcp = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:")), strict=True))
    return counters | {name: float(tcp[name]) for name in TCP_COUNTERS}


def read_node_counters(url: str) -> dict[str, float]:
    """Return no counters if the node does not answer."""
    headers = {"Authorization": f"Bearer {os.environ.get('COLDTIER_API_KEY', '')}"}
    request = urllib.request.Request(f"{url}/metrics", headers=headers)
    try:
        with urllib.request.urlopen(request, timeout=0.8) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    values = dict(line.removeprefix("coldtier_").rsplit(" ", 1) for line in lines)
    return {label: float(values.get(name, 0)) for name, label in METRICS.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, required=True)
    parser.add_argument("--interface", default="eth0", help="the interface that carries the load")
    parser.add_argument("--url", help="the node on this machine")
    arguments = parser.parse_args()
    for _ in range(arguments.seconds):
        time.sleep(1 - time.time() % 1)
        sample = {"time": round(time.time(), 2)} | read_machine_counters(arguments.interface)
        if arguments.url:
            sample |= read_node_counters(arguments.url)
        print(json.dumps(sample), flush=True)


if __name__ == "__main__":
    main()
