"""The files in `deploy/` name only metrics, labels and options that exist."""

import json
import re
import subprocess
import urllib.request

import pytest
from conftest import BINARY, REPOSITORY_ROOT, Cluster

ALERTS = (REPOSITORY_ROOT / "deploy/prometheus-alerts.yaml").read_text()
DASHBOARD = json.loads((REPOSITORY_ROOT / "deploy/grafana-dashboard.json").read_text())
MANUAL = (REPOSITORY_ROOT / "docs/operations.md").read_text()
PANEL_QUERIES = [target["expr"] for panel in DASHBOARD["panels"] for target in panel["targets"]]
SELECTOR_PATTERN = re.compile(r"\b(coldtier_\w+)(?:\{(.*?)\})?")


@pytest.fixture(scope="module")
def labels_by_metric(cluster: Cluster) -> dict[str, set[str]]:
    """The label names of each metric, with the one that Prometheus adds."""
    # A histogram with labels has no series before its first request.
    with cluster.create_client() as client:
        namespace = client.namespace("metrics")
        namespace.write(upsert_rows=[{"id": 1}])
        namespace.query(rank_by=("id", "asc"), top_k=1)
    labels_by_metric = {}
    for url in cluster.node_urls:
        with urllib.request.urlopen(f"{url}/metrics") as response:
            samples = [line.decode() for line in response if not line.startswith(b"#")]
        for metric, labels in SELECTOR_PATTERN.findall("".join(samples)):
            labels_by_metric[metric] = {"instance", *re.findall(r"(\w+)=", labels)}
    return labels_by_metric


@pytest.mark.parametrize(
    "text", [*PANEL_QUERIES, pytest.param(ALERTS, id="alerts"), pytest.param(MANUAL, id="manual")]
)
def test_metrics_and_labels_exist(labels_by_metric: dict[str, set[str]], text: str) -> None:
    selectors = SELECTOR_PATTERN.findall(text)
    assert selectors
    known_labels = set()
    for metric, labels in selectors:
        assert metric in labels_by_metric
        assert set(re.findall(r"(\w+)[=!]", labels)) <= labels_by_metric[metric]
        known_labels |= labels_by_metric[metric]
    for grouping in re.findall(r"sum by \((.*?)\)", text):
        assert set(grouping.split(", ")) <= known_labels


def test_each_alert_has_a_section_in_the_manual() -> None:
    assert re.findall(r"alert: (\w+)", ALERTS) == re.findall(r"### (Coldtier\w+)", MANUAL)


@pytest.mark.parametrize("path", ["Dockerfile", "deploy/kubernetes.yaml"])
def test_container_variables_are_options_of_serve(path: str) -> None:
    usage = subprocess.check_output([BINARY, "serve", "--help"], text=True)
    variables = set(re.findall(r"COLDTIER_\w+", (REPOSITORY_ROOT / path).read_text()))
    assert variables and variables <= set(re.findall(r"COLDTIER_\w+", usage))
