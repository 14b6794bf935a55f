"""Runs nginx or HAProxy from PATH, with its defaults or with its configuration in `deploy/`."""

import re
import signal
import socket
import subprocess
from collections.abc import Sequence
from pathlib import Path

from harness import Server, allocate_port, wait_until

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"
DEFAULT_PROXIES = ["nginx-default", "haproxy-default"]
SHIPPED_PROXIES = ["nginx-shipped", "haproxy-shipped"]

# The least that proxies three nodes, in the form of the files in `deploy/`.
NGINX_DEFAULTS = """
upstream coldtier {
    server 10.0.0.1:8080;
    server 10.0.0.2:8080;
    server 10.0.0.3:8080;
}
server {
    listen 8080;
    location / { proxy_pass http://coldtier; }
}
"""
HAPROXY_DEFAULTS = """
listen coldtier
    bind :8080
    mode http
    timeout connect 5s
    timeout client 50s
    timeout server 50s
    option httpchk GET /readyz/reads
    server node-1 10.0.0.1:8080 check
    server node-2 10.0.0.2:8080 check
    server node-3 10.0.0.3:8080 check
"""


def replace_addresses(configuration: str, port: int, nodes: Sequence[Server]) -> str:
    """Removes the lines of the servers for which `nodes` has no element."""
    for index, node in enumerate(nodes):
        configuration = configuration.replace(f"10.0.0.{index + 1}:8080", f"127.0.0.1:{node.port}")
    configuration = re.sub(r".*10\.0\.0\.\d:8080.*\n", "", configuration)
    return re.sub(r"(listen|bind) :?8080", rf"\1 127.0.0.1:{port}", configuration)


def wrap_nginx_configuration(configuration: str, directory: Path) -> str:
    modules = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    paths = "".join(f"{module}_temp_path {directory}/{module};" for module in modules)
    return f"""
        daemon off; master_process off; pid {directory}/pid; error_log stderr; events {{}}
        http {{ access_log off; {paths}\n{configuration} }}"""


class Proxy:
    """`name` is an element of DEFAULT_PROXIES or SHIPPED_PROXIES, or "haproxy-queue", which sends
    a node one request at a time. The first request goes to `nodes[0]`."""

    def __init__(self, name: str, nodes: Sequence[Server], parent_directory: Path) -> None:
        self.port = allocate_port()
        self.url = f"http://127.0.0.1:{self.port}"
        directory = parent_directory / f"{name}-{self.port}"
        directory.mkdir()
        template = {
            "nginx-default": NGINX_DEFAULTS,
            "haproxy-default": HAPROXY_DEFAULTS,
            "haproxy-queue": HAPROXY_DEFAULTS.replace(" check", " maxconn 1"),
            "nginx-shipped": (DEPLOY_DIRECTORY / "nginx.conf").read_text(),
            "haproxy-shipped": (DEPLOY_DIRECTORY / "haproxy.cfg").read_text(),
        }[name]
        configuration = replace_addresses(template, self.port, nodes)
        path, log_path = directory / "configuration", directory / "log"
        if name.startswith("nginx"):
            path.write_text(wrap_nginx_configuration(configuration, directory))
            command = ["nginx", "-e", "stderr", "-p", str(directory), "-c", str(path)]
        else:
            path.write_text(f"global\n    maxconn 500\n{configuration}")
            command = ["haproxy", "-db", "-f", str(path)]
        with log_path.open("wb") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)
        assert wait_until(self.accepts_connections), log_path.read_text()

    def accepts_connections(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    def stop_process(self) -> None:
        self.process.send_signal(signal.SIGKILL)
        self.process.wait()
