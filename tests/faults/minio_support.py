"""Starts MinIO (conda-forge's minio-server) as the store. COLDTIER_MINIO_BINARY names its binary."""

import os
from collections.abc import Sequence

from harness import Cluster, Server, allocate_port

CREDENTIALS = {"AWS_ACCESS_KEY_ID": "coldtier", "AWS_SECRET_ACCESS_KEY": "coldtier-secret"}


class MinioServer(Server):
    def __init__(self, cluster: Cluster, buckets: Sequence[str]) -> None:
        data_directory = cluster.directory / "minio"
        for bucket in buckets:
            (data_directory / bucket).mkdir(parents=True)
        self.port = allocate_port()
        self.url = f"http://127.0.0.1:{self.port}"
        self.command = [os.environ["COLDTIER_MINIO_BINARY"], "server", str(data_directory)]
        self.command += ["--address", f"127.0.0.1:{self.port}", "--certs-dir", f"{cluster.directory}/certs"]
        self.environment = {
            "MINIO_ROOT_USER": CREDENTIALS["AWS_ACCESS_KEY_ID"],
            "MINIO_ROOT_PASSWORD": CREDENTIALS["AWS_SECRET_ACCESS_KEY"],
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "HOME": str(cluster.directory),
        }
        self.readiness_path, self.log_path = "/minio/health/cluster", cluster.directory / "minio.log"
        self.start_process()


def start_minio(cluster: Cluster, buckets: Sequence[str] = ("bucket",)) -> Server:
    cluster.store = MinioServer(cluster, buckets)
    cluster.servers.append(cluster.store)
    cluster.store.wait_until_ready()
    return cluster.store
