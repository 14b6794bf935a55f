"""A real Prometheus evaluates deploy/prometheus-alerts.yaml, with windows of seconds instead of minutes. Each alert must be
inactive on a healthy node, and fire during the failure that it names, for every route that can have that failure. No
fault lowers the recall, so its rule gets recorded samples. It needs `prometheus` and `promtool` on PATH.
"""

import json
import re
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import quote

from harness import Cluster, Server, allocate_port, run_check, send_request, wait_until
from operator_support import BACKUP_OPTIONS, get_head_key, write_rows

RULES_PATH = Path(__file__).parents[2] / "deploy/prometheus-alerts.yaml"
TIMEOUT_SECONDS = 45
QUERY = {"rank_by": ["id", "asc"], "top_k": 1}
SLOW_QUERY = {"queries": [{**QUERY, "top_k": 1000, "include_attributes": True}] * 16}
Request = tuple[str, str, Any]

WRITES: dict[str, Request] = {
    "write": ("POST", "/v2/namespaces/code", {"upsert_rows": [{"id": 1}]}),
    "delete_namespace": ("DELETE", "/v2/namespaces/code", None),
    "update_schema": ("POST", "/v1/namespaces/code/schema", {"added": "int"}),
    "update_metadata": ("PATCH", "/v1/namespaces/code/metadata", {"read_only": False}),
    "start_copy": ("POST", "/v2/namespaces/copy/async", {"copy_from_namespace": "code"}),
    "purge_namespace": ("POST", "/v2/namespaces/code/purge", None),
    "restore_namespace": ("POST", "/v2/namespaces/code/restore", {"as_of": 1}),
    "restore_from_backup": ("POST", "/v2/namespaces/code/restore_from_backup", {}),
    "overwrite_backup": ("POST", "/v2/namespaces/code/overwrite_backup", {}),
}


def build_queries(version: int, query: dict[str, Any]) -> dict[str, Request]:
    return {
        "query": ("POST", "/v2/namespaces/code/query", query),
        "query_namespaces": ("POST", "/v2/query", {"namespaces": ["code"], **query}),
        "query_snapshot": ("POST", f"/v2/namespaces/code/query_snapshot?snapshot_version={version}", query),
    }


class Monitor:
    """A Prometheus that scrapes `node`, and the alerts that it has missed."""

    def __init__(self, directory: Path, node: Server) -> None:
        self.node, self.port, self.violations = node, allocate_port(), list[str]()
        rules = re.sub(r"\[\d+m\]", "[4s]", RULES_PATH.read_text()).replace("offset 10m", "offset 4s")
        rules = re.sub(r"for: \w+", "for: 1s", rules).replace("lag_seconds) > 60", "lag_seconds) > 15")
        (directory / "rules.yaml").write_text(rules)
        (directory / "prometheus.yaml").write_text(
            "global: {scrape_interval: 500ms, evaluation_interval: 500ms}\nrule_files: [rules.yaml]\n"
            f'scrape_configs: [{{job_name: coldtier, static_configs: [{{targets: ["127.0.0.1:{node.port}"]}}]}}]\n'
        )
        options = [f"--config.file={directory}/prometheus.yaml", f"--storage.tsdb.path={directory}/tsdb"]
        command = ["prometheus", *options, f"--web.listen-address=127.0.0.1:{self.port}"]
        self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def get_rule(self, alert: str) -> Any:
        rules = send_request(self.port, "GET", "/api/v1/rules")[1]["data"]["groups"][0]["rules"]
        return next(rule for rule in rules if rule["name"] == f"Coldtier{alert}")

    def has_samples(self, expression: str) -> bool:
        status, body = send_request(self.port, "GET", f"/api/v1/query?query={quote(expression)}")
        return status == 200 and bool(body["data"]["result"])

    def expect_state(self, alert: str, state: str, case: str = "") -> None:
        if not wait_until(lambda: self.get_rule(alert)["state"] == state, TIMEOUT_SECONDS):
            self.violations.append(f"{alert} is not {state} {case}".strip())

    def expect_routes(self, alert: str, routes: list[str]) -> None:
        """Expects the rule of `alert` to hold for the requests of each of `routes` alone."""
        expression, missing_routes = self.get_rule(alert)["query"], set(routes)

        def has_every_route() -> bool:
            for route in list(missing_routes):
                if self.has_samples(expression.replace('source="client"', f'source="client",route="{route}"')):
                    missing_routes.remove(route)
            return not missing_routes

        if not wait_until(has_every_route, TIMEOUT_SECONDS):
            self.violations.append(f"{alert} ignores {sorted(missing_routes)}")

    def start_request(self, request: Request) -> None:
        threading.Thread(target=self.node.send_request, args=request, daemon=True).start()


@contextmanager
def repeat_action(action: Callable[[], Any], interval_seconds: float = 0.3) -> Iterator[None]:
    is_stopped = threading.Event()

    def run_actions() -> None:
        while not is_stopped.wait(interval_seconds):
            action()

    (thread := threading.Thread(target=run_actions, daemon=True)).start()
    yield
    is_stopped.set()
    thread.join()


def check_slow_queries(cluster: Cluster, monitor: Monitor, version: int) -> None:
    node = monitor.node
    for route, request in build_queries(version, SLOW_QUERY).items():
        with repeat_action(partial(node.send_request, *request)):
            monitor.expect_state("WarmQueriesSlow", "firing", f"for {route}")
        monitor.expect_state("WarmQueriesSlow", "inactive")
    cluster.set_faults([{"kind": {"type": "delay", "delay_ms": 700}, "operations": ["get"], "key_contains": "code"}])
    for route, request in build_queries(version, QUERY).items():

        def send_cold_query(request: Request = request) -> None:
            node.send_request("POST", "/admin/drop-caches")
            node.send_request(*request)

        with repeat_action(send_cold_query):
            monitor.expect_state("ColdQueriesSlow", "firing", f"for {route}")
        monitor.expect_state("ColdQueriesSlow", "inactive")


def check_damage(cluster: Cluster, monitor: Monitor) -> None:
    node = monitor.node
    cluster.set_faults([{"kind": {"type": "error", "status": 403}, "bucket": "backup", "key_contains": "small"}])
    write_rows(node, "small", range(2))
    monitor.expect_state("BackupFailing", "firing")
    assert cluster.store.send_request("PUT", f"/bucket/{get_head_key(cluster.store, 'bucket', 'small')}", b"x")[0] == 200
    node.send_request("POST", "/admin/drop-caches")
    assert node.send_query("small", QUERY)[0] == 500
    monitor.expect_state("InternalErrors", "firing")
    monitor.expect_state("BackupLagging", "firing")


def check_outage(cluster: Cluster, monitor: Monitor, version: int) -> None:
    queries = build_queries(version, QUERY)
    queries["explain_query"] = ("POST", "/v2/namespaces/code/explain_query", QUERY)
    queries["pin_snapshot"] = ("POST", "/v2/namespaces/code/pin_snapshot", None)
    cluster.set_faults([{"kind": {"type": "error", "status": 500}}])
    monitor.node.send_request("POST", "/admin/drop-caches")
    monitor.expect_state("LeaseExpired", "firing")
    with repeat_action(lambda: list(map(monitor.start_request, [*WRITES.values(), *queries.values()])), 1):
        monitor.expect_routes("WritesFailing", list(WRITES))
        monitor.expect_routes("QueriesFailing", list(queries))
        monitor.expect_state("WritesFailing", "firing")
        monitor.expect_state("QueriesFailing", "firing")


def check_restart_without_disk(cluster: Cluster, monitor: Monitor) -> None:
    node, cache_directory = monitor.node, cluster.directory / "node-0"
    node.stop_process()
    monitor.expect_state("NodeDown", "firing")
    cluster.set_faults([])
    shutil.rmtree(cache_directory)
    cache_directory.touch()
    node.start_process()
    node.wait_until_ready()
    with repeat_action(lambda: write_rows(node, "new", range(300), payload_length=3000), 1):
        monitor.expect_state("DiskCacheFailing", "firing")


def check_recall_rule(directory: Path) -> bool:
    """Reports whether the unchanged rule fires for 10 audits a minute with a recall of 0.9, and not of 0.95."""

    def build_test(recall: float, expected_alerts: list[Any]) -> dict[str, Any]:
        increments = {"sum": 10 * recall, "count": 10}
        series = [{"series": f"coldtier_audited_recall_{name}", "values": f"0+{n}x60"} for name, n in increments.items()]
        check = {"eval_time": "60m", "alertname": "ColdtierRecallLow", "exp_alerts": expected_alerts}
        return {"interval": "1m", "input_series": series, "alert_rule_test": [check]}

    summary = "The recall of audited vector queries is below 0.93"
    alert = {"exp_labels": {"severity": "warning"}, "exp_annotations": {"summary": summary}}
    tests = {"rule_files": [str(RULES_PATH.resolve())], "tests": [build_test(0.9, [alert]), build_test(0.95, [])]}
    (path := directory / "recall.json").write_text(json.dumps(tests))
    return subprocess.run(["promtool", "test", "rules", path], capture_output=True).returncode == 0


def check_alerts(cluster: Cluster, is_control: bool) -> str | None:
    cluster.start_store("instant")
    (node,) = cluster.start_nodes(1, BACKUP_OPTIONS)
    write_rows(node, "small", range(1))
    write_rows(node, "code", range(2000), payload_length=3000)
    monitor = Monitor(cluster.directory, node)
    try:
        assert wait_until(lambda: monitor.has_samples("up == 1")), "Prometheus has not scraped the node"
        with repeat_action(lambda: write_rows(node, "small", range(1))):
            time.sleep(5)
        if monitor.has_samples('ALERTS{alertstate="firing"}'):
            return f"a healthy node has alerts: {send_request(monitor.port, 'GET', '/api/v1/alerts')[1]}"
        if is_control:
            return None
        version = node.send_request("POST", "/v2/namespaces/code/pin_snapshot")[1]["snapshot_version"]
        check_slow_queries(cluster, monitor, version)
        check_damage(cluster, monitor)
        check_outage(cluster, monitor, version)
        check_restart_without_disk(cluster, monitor)
    finally:
        monitor.process.kill()
    if not check_recall_rule(cluster.directory):
        monitor.violations.append("RecallLow misjudges its samples")
    return "; ".join(monitor.violations) or None


if __name__ == "__main__":
    run_check(check_alerts)
