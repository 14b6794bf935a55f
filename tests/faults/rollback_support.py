"""Replaces a stored head while its only node is down, for the scripts in this directory."""

from harness import Cluster, Server
from operator_support import get_head_key, read_object, write_object


def read_head(cluster: Cluster, namespace: str) -> bytes:
    return read_object(cluster.store, "bucket", get_head_key(cluster.store, "bucket", namespace))


def replace_head(cluster: Cluster, node: Server, namespace: str, head: bytes) -> None:
    node.stop_process()
    write_object(cluster.store, "bucket", get_head_key(cluster.store, "bucket", namespace), head)
    node.start_process()
    node.wait_until_ready()
