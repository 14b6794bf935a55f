"""Runs a simulated store and nodes as separate processes, and filters their links with nftables."""

import base64
import http.client
import json
import os
import signal
import ssl
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

# The group id of a process is the connection mark of the connections that it opens.
FIRST_GROUP_ID = 61000
CLIENT_GROUP_ID = FIRST_GROUP_ID - 1
RESIDENT_BYTES_MAX = 1536 << 20
BACKUP_BUCKET = "backup"
ENCRYPTION = {"mode": "customer-managed", "key_name": "file:tenant"}
KEY_LIFETIME_SECONDS = 2


@dataclass
class Server:
    name: str
    port: int
    group_id: int
    command: list[str]
    environment: dict[str, str]
    log_path: Path
    tls_context: ssl.SSLContext | None = None
    process: subprocess.Popen[bytes] = field(init=False)

    def start_process(self) -> None:
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(self.command, env=self.environment, stdout=log, stderr=log, group=self.group_id)

    def stop_process(self, signal_number: int = signal.SIGKILL) -> None:
        self.process.send_signal(signal_number)
        self.process.wait()

    def send_request(self, method: str, path: str, body: Any = None) -> tuple[int, bytes]:
        """Returns the status and body, or status 0 if there was no response within 2 s."""
        connection = (
            http.client.HTTPSConnection("127.0.0.1", self.port, timeout=2, context=self.tls_context)
            if self.tls_context
            else http.client.HTTPConnection("127.0.0.1", self.port, timeout=2)
        )
        try:
            connection.request(method, path, None if body is None else json.dumps(body))
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            connection.close()

    def wait_until_ready(self, timeout_seconds: float, path: str = "/readyz") -> bool:
        deadline = time.monotonic() + timeout_seconds
        while self.send_request("GET", path)[0] != 200:
            if time.monotonic() > deadline:
                return False
            time.sleep(0.1)
        return True

    def enforce_memory_limit(self) -> None:
        if self.process.poll() is None:
            page_count = int(Path(f"/proc/{self.process.pid}/statm").read_text().split()[1])
            if page_count * os.sysconf("SC_PAGE_SIZE") > RESIDENT_BYTES_MAX:
                print(f"{self.name} exceeded {RESIDENT_BYTES_MAX} resident bytes", flush=True)
                self.process.kill()


def create_certificates(directory: Path) -> list[str]:
    """Creates an authority and a node certificate, and returns the TLS options of a node."""
    common = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
    for arguments in (
        "-subj /CN=authority -keyout ca.key -out ca.pem",
        "-subj /CN=node -keyout node.key -out node.pem -CA ca.pem -CAkey ca.key"
        " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE",
    ):
        subprocess.run(f"{common} {arguments}".split(), cwd=directory, check=True, capture_output=True)
    return [
        f"--tls-certificate-file={directory}/node.pem",
        f"--tls-key-file={directory}/node.key",
        f"--tls-ca-file={directory}/ca.pem",
    ]


def write_key_file(directory: Path, is_revoked: bool = False) -> Path:
    """Replaces the file of the nodes' encryption keys atomically, and returns its path."""
    (directory / "keys.new").write_text(json.dumps({} if is_revoked else {"tenant": base64.b64encode(b"k" * 32).decode()}))
    return (directory / "keys.new").replace(directory / "keys.json")


class Cluster:
    """Must be created in a network namespace of its own."""

    def __init__(
        self, binary: str, directory: Path, first_port: int, node_count: int, profile: str, options: list[str], use_tls: bool
    ) -> None:
        self.directory, self.profile = directory, profile
        store_command = [binary, "simstore", f"--data-dir={directory}/store", f"--profile={profile}"]
        store_command.append(f"--listen=127.0.0.1:{first_port}")
        self.store = Server("store", first_port, FIRST_GROUP_ID, store_command, {}, directory / "store.log")
        tls_options = create_certificates(directory) if use_tls else []
        tls_context = ssl.create_default_context(cafile=directory / "ca.pem") if use_tls else None
        self.nodes: list[Server] = []
        for index in range(node_count):
            name, port = f"node-{index}", first_port + 1 + index
            command = [
                *(binary, "serve", f"--node-name={name}", f"--listen=127.0.0.1:{port}"),
                *(f"--cache-dir={directory}/{name}", "--threads=2", "--memory-cache-size=192MiB"),
                *("--disk-cache-size=128MiB", "--garbage-grace-period=10s", *tls_options, *options),
            ]
            environment = {
                "AWS_ENDPOINT_URL": f"http://127.0.0.1:{first_port}",
                "AWS_ALLOW_HTTP": "true",
                "AWS_REGION": "us-east-1",
                "AWS_ACCESS_KEY_ID": name,
                "AWS_SECRET_ACCESS_KEY": "unused",
                "AWS_EC2_METADATA_DISABLED": "true",
            }
            log_path = directory / f"{name}.log"
            self.nodes.append(Server(name, port, FIRST_GROUP_ID + 1 + index, command, environment, log_path, tls_context))

    def start_processes(self) -> None:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        group_ids = [os.getgid(), CLIENT_GROUP_ID, *(node.group_id for node in self.nodes)]
        marks = ", ".join(f"{group_id} : {group_id}" for group_id in group_ids)
        run_nft(
            "add table ip faults\n"
            "add chain ip faults output { type filter hook output priority 0; }\n"
            "add chain ip faults input { type filter hook input priority 0; }\n"
            f"add rule ip faults output tcp flags & (syn | ack) == syn ct mark set meta skgid map {{ {marks} }}"
        )
        self.store.start_process()
        self.store.wait_until_ready(30, "/_admin/counters")
        for node in self.nodes:
            node.start_process()
        for node in self.nodes:
            if not node.wait_until_ready(60):
                raise TimeoutError(f"{node.name} is not ready after 60 s")

    def stop_processes(self) -> None:
        for server in (*self.nodes, self.store):
            if hasattr(server, "process"):
                server.stop_process()

    def set_store_faults(self, faults: list[dict[str, Any]]) -> None:
        status, body = self.store.send_request("PUT", "/_admin/faults", faults)
        if status not in (200, 204):
            raise RuntimeError(f"the store answered {status} to faults {faults}: {body!r}")

    def set_store_limits(self, limits: dict[str, Any]) -> None:
        """`limits` are settings of the store. The others return to their initial values."""
        status, body = self.store.send_request("PUT", "/_admin/settings", {"profile": self.profile} | limits)
        if status not in (200, 204):
            raise RuntimeError(f"the store answered {status} to settings {limits}: {body!r}")


def run_nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script.encode(), check=True)


def set_packet_rules(rules: list[str]) -> None:
    """Replaces all packet filters atomically."""
    run_nft("\n".join(["flush chain ip faults input", *(f"add rule ip faults input {rule}" for rule in rules)]))


def build_request_rule(source_group_id: int, target: Server, action: str = "drop") -> str:
    """Matches the packets to `target` on the connections that the source has opened."""
    return f"ct mark {source_group_id} tcp dport {target.port} {action}"


def build_response_rule(source_group_id: int, target: Server, action: str = "drop") -> str:
    """Matches the packets from `target` on the connections that the source has opened."""
    return f"ct mark {source_group_id} tcp sport {target.port} {action}"


def build_link_rules(source: Server, target: Server, action: str = "drop") -> list[str]:
    """Matches every packet from `source` to `target`."""
    return [build_request_rule(source.group_id, target, action), build_response_rule(target.group_id, source, action)]
