"""The store answers after 700 ms, so every cold query exceeds its client's timeout of 1 s. A request whose client has
disconnected enters no histogram, so no alert fires although no query succeeds. The control's client waits for 10 s.
A real Prometheus evaluates the shipped rules, with windows of seconds. It needs `prometheus` on PATH.
"""

import re
import subprocess
import time
from collections import Counter
from pathlib import Path

from harness import Cluster, allocate_port, run_check, send_request
from operator_support import write_rows

RULES_PATH = Path(__file__).parents[2] / "deploy/prometheus-alerts.yaml"
NAMESPACE_COUNT = 30


def check_alerts(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    for index in range(NAMESPACE_COUNT):
        write_rows(node, f"code-{index}", range(2000), 1000)
    node.send_request("POST", "/admin/drop-caches")
    directory, port = cluster.directory, allocate_port()
    (directory / "rules.yaml").write_text(
        re.sub(r"for: \w+", "for: 2s", re.sub(r"\[\d+m\]", "[10s]", RULES_PATH.read_text()))
    )
    (directory / "prometheus.yaml").write_text(
        "global: {scrape_interval: 500ms, evaluation_interval: 500ms}\nrule_files: [rules.yaml]\n"
        f'scrape_configs: [{{job_name: coldtier, static_configs: [{{targets: ["127.0.0.1:{node.port}"]}}]}}]\n'
    )
    options = [f"--config.file={directory}/prometheus.yaml", f"--storage.tsdb.path={directory}/tsdb"]
    prometheus = subprocess.Popen(
        ["prometheus", *options, f"--web.listen-address=127.0.0.1:{port}"], stderr=subprocess.DEVNULL
    )
    try:
        time.sleep(8)
        cluster.set_faults([{"kind": {"type": "delay", "delay_ms": 700}, "operations": ["get"]}])
        statuses, alerts = Counter[int](), set[str]()
        for index in range(NAMESPACE_COUNT):
            query = {"rank_by": ["id", "asc"], "top_k": 10, "include_attributes": True}
            statuses[node.send_query(f"code-{index}", query, timeout=10 if is_control else 1)[0]] += 1
            alerts |= {
                alert["labels"]["alertname"] for alert in send_request(port, "GET", "/api/v1/alerts")[1]["data"]["alerts"]
            }
        assert send_request(port, "GET", "/api/v1/query?query=up")[1]["data"]["result"][0]["value"][1] == "1"
    finally:
        prometheus.kill()
    print(f"statuses: {dict(statuses)}, alerts: {alerts}")
    return None if alerts else f"{statuses[0]} of {NAMESPACE_COUNT} queries timed out, and no alert was pending or firing"


run_check(check_alerts)
