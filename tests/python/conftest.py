"""Fixtures that run `coldtier dev`. COLDTIER_BINARY names the executable."""

import os
import re
import subprocess
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from urllib.request import urlopen

import pytest
from turbopuffer import Turbopuffer
from turbopuffer.lib.namespace import Namespace

REPOSITORY_ROOT = Path(__file__).parents[2]
BINARY = Path(os.environ.get("COLDTIER_BINARY", REPOSITORY_ROOT / "target/debug/coldtier"))

# Keeps AWS clients from asking the instance metadata service, and every client off proxies.
os.environ.update(AWS_EC2_METADATA_DISABLED="true", NO_PROXY="127.0.0.1", no_proxy="127.0.0.1")


@dataclass(frozen=True)
class Cluster:
    store_url: str
    node_urls: list[str]
    data_directory: Path
    node_process_ids: list[int]

    def create_client(self, node_index: int = 0, compression: bool = False) -> Turbopuffer:
        url = self.node_urls[node_index]
        return Turbopuffer(base_url=url, api_key="local", compression=compression)

    def list_object_names(self, namespace_name: str) -> list[str]:
        with urlopen(f"{self.store_url}/coldtier?list-type=2") as response:
            listing = response.read().decode()
        assert "<IsTruncated>false" in listing
        return re.findall(f"/{re.escape(namespace_name)}/([^<]+)</Key>", listing)

    def run_command(self, *arguments: str | Path) -> None:
        subprocess.run([BINARY, *arguments, "--url", self.node_urls[0]], check=True, timeout=120)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    yield from run_cluster(tmp_path_factory.mktemp("cluster"))


def run_cluster(data_directory: Path, *serve_options: str) -> Iterator[Cluster]:
    options = ["--listen=127.0.0.1:0", "--profile=instant", f"--data-dir={data_directory}"]
    options += ["--", *serve_options]
    with subprocess.Popen([BINARY, "dev", *options], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            urls, process_ids = [], []
            for line in process.stdout:
                match line.split():
                    case [_, url, "pid", process_id]:
                        urls.append(url)
                        process_ids.append(int(process_id))
                    case ["The", "cluster", "is", "ready.", *_]:
                        break
            assert len(urls) == 4, f"coldtier dev printed the URLs {urls}, expected 4"
            yield Cluster(urls[0], urls[1:], data_directory, process_ids[1:])
        finally:
            process.terminate()


@pytest.fixture
def namespace_name() -> str:
    return f"test-{uuid.uuid4()}"


@pytest.fixture
def namespace(cluster: Cluster, namespace_name: str) -> Iterator[Namespace]:
    """A namespace that does not exist yet."""
    with cluster.create_client() as client:
        yield client.namespace(namespace_name)
