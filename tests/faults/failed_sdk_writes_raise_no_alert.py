"""ColdtierWritesFailing stays inactive while every write of the Python SDK fails. The rule selects `route="write"`, but a
confirmed write is counted there with status 202, and its 429 or 503 under `route="poll_write"`. The store refuses each
PUT of the namespace's head with a 500, and Prometheus evaluates deploy/prometheus-alerts.yaml with its windows shortened
from 5 minutes to 10 s and 3 s. The control sends the same writes without `Prefer: respond-async`. It needs `prometheus`
on PATH.
"""

import subprocess
import threading
from pathlib import Path
from typing import Any, cast

import turbopuffer

from harness import Cluster, allocate_port, run_check, send_request, wait_until

ALERT_TIMEOUT_SECONDS = 40
WRITER_COUNT = 4


def start_prometheus(directory: Path, port: int, node_port: int) -> subprocess.Popen[bytes]:
    rules = (Path(__file__).parents[2] / "deploy/prometheus-alerts.yaml").read_text()
    (directory / "rules.yaml").write_text(rules.replace("[5m]", "[10s]").replace("for: 5m", "for: 3s"))
    (directory / "prometheus.yaml").write_text(
        "global: {scrape_interval: 1s, evaluation_interval: 1s}\nrule_files: [rules.yaml]\n"
        f'scrape_configs: [{{job_name: coldtier, static_configs: [{{targets: ["127.0.0.1:{node_port}"]}}]}}]\n'
    )
    options = [f"--config.file={directory}/prometheus.yaml", f"--storage.tsdb.path={directory}/tsdb"]
    command = ["prometheus", *options, f"--web.listen-address=127.0.0.1:{port}"]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def list_firing_alerts(port: int) -> list[str]:
    status, body = send_request(port, "GET", "/api/v1/alerts")
    alerts = body["data"]["alerts"] if status == 200 else []
    return [alert["labels"]["alertname"] for alert in alerts if alert["state"] == "firing"]


def check_alert(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1)
    client = turbopuffer.Turbopuffer(api_key="unused", base_url=node.url, max_retries=0)
    headers = {"Prefer": "wait=60"} if is_control else {}
    for index in range(WRITER_COUNT):
        client.namespace(f"code-{index}").write(upsert_rows=[cast(Any, {"id": 0, "text": "first"})], extra_headers=headers)
    outcomes: list[int] = []
    is_stopped = threading.Event()

    def send_writes(name: str) -> None:
        while not is_stopped.is_set():
            try:
                client.namespace(name).write(upsert_rows=[{"id": len(outcomes) + 1}], extra_headers=headers)
                outcomes.append(200)
            except turbopuffer.APIConnectionError:
                return
            except turbopuffer.APIStatusError as error:
                outcomes.append(error.status_code)

    port = allocate_port()
    prometheus = start_prometheus(cluster.directory, port, node.port)
    try:
        assert wait_until(lambda: send_request(port, "GET", "/-/ready")[0] == 200), "Prometheus is not ready"
        cluster.set_faults([{"kind": {"type": "error", "status": 500}, "operations": ["put"], "key_contains": "code-"}])
        for index in range(WRITER_COUNT):
            threading.Thread(target=send_writes, args=(f"code-{index}",), daemon=True).start()
        is_firing = wait_until(lambda: "ColdtierWritesFailing" in list_firing_alerts(port), ALERT_TIMEOUT_SECONDS)
        alerts = list_firing_alerts(port)
    finally:
        is_stopped.set()
        prometheus.kill()
    lines = node.send_request("GET", "/metrics")[1].decode().splitlines()
    print(*(line for line in lines if "duration_seconds_count" in line and "write" in line), sep="\n")
    if is_firing:
        return None
    assert outcomes and 200 not in outcomes, f"the writes did not all fail: {outcomes}"
    return f"all {len(outcomes)} SDK writes of {ALERT_TIMEOUT_SECONDS} s got {set(outcomes)}; firing alerts: {alerts}"


run_check(check_alert)
