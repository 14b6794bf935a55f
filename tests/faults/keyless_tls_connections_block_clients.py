"""Promise: a connection without an authenticated request closes after 20 s, and cannot displace clients.

Trigger: a node starts with TLS on a store of format version 2, whose peers presented no token. A client without a key
offers the ALPN name of membership messages on 200 connections, and sends nothing more. The control has a new store.
Needs the openssl and prlimit commands.
"""

import contextlib
import hashlib
import http.client
import json
import socket
import ssl
import subprocess
import time
from pathlib import Path

from harness import Cluster, run_check, wait_until

CONNECTION_COUNT = 200
EARLIER_MAP = Path(__file__).parents[2] / "crates/coldtier-server/tests/fixtures/0.2.0/map/current"
CERTIFICATE_COMMAND = (
    "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out certificate.pem -subj /CN=node -days 2"
    " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
)


def check_clients_are_served(cluster: Cluster, is_control: bool) -> str | None:
    directory = cluster.directory
    subprocess.run(CERTIFICATE_COMMAND.split(), cwd=directory, check=True, capture_output=True)
    key = {"name": "a", "sha256": hashlib.sha256(b"a").hexdigest(), "namespace_prefixes": [""], "permissions": ["read"]}
    (directory / "keys.json").write_text(json.dumps({"keys": [key]}))
    files = {
        "tls-certificate": "certificate.pem",
        "tls-ca": "certificate.pem",
        "tls-key": "key.pem",
        "api-keys": "keys.json",
    }
    options = [f"--{kind}-file={directory / name}" for kind, name in files.items()]
    cluster.start_store()
    node = cluster.start_node(options)
    # With 1,024 descriptors, the node accepts 170 connections.
    node.stop_process()
    node.command = ["/usr/bin/prlimit", "--nofile=1024", *node.command]
    if not is_control:
        assert cluster.store.send_request("PUT", "/bucket/map/current", EARLIER_MAP.read_bytes())[0] == 200
    node.start_process()
    client_context, keyless_context = (ssl.create_default_context(cafile=directory / "certificate.pem") for _ in range(2))
    keyless_context.set_alpn_protocols(["coldtier-control"])

    def read_readiness() -> tuple[int, bytes]:
        connection = http.client.HTTPSConnection("127.0.0.1", node.port, context=client_context, timeout=3)
        with contextlib.suppress(OSError), contextlib.closing(connection):
            connection.request("GET", "/readyz", headers={"Authorization": "Bearer a"})
            response = connection.getresponse()
            return response.status, response.read()
        return 0, b""

    def is_ready() -> bool:
        return read_readiness()[0] == 200

    assert wait_until(is_ready if is_control else lambda: b"format version 2" in read_readiness()[1])
    connections = []
    with contextlib.suppress(OSError):
        for _ in range(CONNECTION_COUNT):
            stream = socket.create_connection(("127.0.0.1", node.port), timeout=3)
            connections.append(keyless_context.wrap_socket(stream, server_hostname="127.0.0.1"))
    time.sleep(1)
    if wait_until(is_ready, 25):
        return None
    return f"{len(connections)} silent connections without a key have blocked all clients for 25 s"


run_check(check_clients_are_served)
