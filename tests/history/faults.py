"""Injects one incident at a time, and records its times in `faults.jsonl`."""

import functools
import itertools
import json
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import asdict, dataclass, field
from typing import Any

from cluster import (
    BACKUP_BUCKET,
    CLIENT_GROUP_ID,
    Cluster,
    Server,
    build_link_rules,
    build_request_rule,
    build_response_rule,
    set_packet_rules,
    write_key_file,
)

READY_TIMEOUT_SECONDS = 45
RESET = "reject with tcp reset"


@dataclass
class Incident:
    names: list[str]
    details: list[str] = field(default_factory=list)
    # The indexes of the nodes whose clients may get errors.
    victims: list[int] = field(default_factory=list)
    # The other nodes that were not ready before the repair.
    unready: list[int] = field(default_factory=list)
    start: float = 0
    # The time at which the first fault had taken effect.
    injected: float = 0
    # The time at which the repair began, and at which every node was ready again.
    end: float = 0
    ready: float = 0
    problems: list[str] = field(default_factory=list)


class FaultInjector:
    def __init__(self, cluster: Cluster, seed: int, binary: str) -> None:
        """A restarted node runs `binary`."""
        self.cluster, self.generator, self.binary = cluster, random.Random(seed), binary
        self.incident = Incident([])
        self.rules: list[str] = []
        self.store_faults: list[dict[str, Any]] = []
        self.store_limits: dict[str, Any] = {}
        self.repairs: list[Callable[[], Any]] = []

    @classmethod
    def list_fault_names(cls) -> list[str]:
        return [name.removeprefix("inject_") for name in vars(cls) if name.startswith("inject_")]

    def choose_victim(self) -> Server:
        indexes = [index for index in range(len(self.cluster.nodes)) if index not in self.incident.victims]
        self.incident.victims.append(self.generator.choice(indexes or self.incident.victims))
        return self.cluster.nodes[self.incident.victims[-1]]

    def choose_option(self, options: list[Any]) -> Any:
        option = self.generator.choice(options)
        self.incident.details.append(str(option))
        return option

    def list_peers(self, node: Server) -> list[Server]:
        return [peer for peer in self.cluster.nodes if peer is not node]

    def restart_node(self, node: Server) -> None:
        if node.process.poll() is not None:
            node.command[0] = self.binary
            node.start_process()

    def inject_kill(self) -> None:
        node = self.choose_victim()
        node.stop_process()
        if self.choose_option(["keep disk", "wipe disk"]) == "wipe disk":
            shutil.rmtree(self.cluster.directory / node.name, ignore_errors=True)
        self.repairs.append(lambda: self.restart_node(node))

    def inject_restart(self) -> None:
        node = self.choose_victim()
        node.stop_process()
        self.restart_node(node)

    def inject_kill_all(self) -> None:
        for _ in range(self.choose_option([3, len(self.cluster.nodes)])):
            self.inject_kill()

    def inject_pause(self) -> None:
        process = self.choose_victim().process
        process.send_signal(signal.SIGSTOP)
        self.repairs.append(lambda: process.send_signal(signal.SIGCONT))

    def inject_stutter(self) -> None:
        process = self.choose_victim().process
        for _ in range(4):
            process.send_signal(signal.SIGSTOP)
            time.sleep(self.generator.uniform(0.2, 2.6))
            process.send_signal(signal.SIGCONT)
            time.sleep(self.generator.uniform(0.05, 0.8))

    def wait_for_exit(self, node: Server) -> None:
        node.process.send_signal(signal.SIGCONT)
        deadline = time.monotonic() + 56
        while node.process.poll() is None and time.monotonic() < deadline:
            time.sleep(0.1)
        if node.process.poll() is None:
            self.incident.problems.append(f"{node.name} did not exit within 56 s of SIGTERM")
            node.stop_process()

    def inject_deploy(self) -> None:
        node = self.choose_victim()
        node.process.terminate()
        self.wait_for_exit(node)
        self.restart_node(node)

    def inject_kill_during_deploy(self) -> None:
        node = self.choose_victim()
        node.process.terminate()
        time.sleep(self.generator.uniform(0, 2))
        node.stop_process()
        self.restart_node(node)
        time.sleep(self.generator.uniform(0, 3))
        node.stop_process()
        self.repairs.append(lambda: self.restart_node(node))

    def inject_scale_in(self) -> None:
        """Drains two nodes at once, which join at once at the repair."""
        nodes = [self.choose_victim(), self.choose_victim()]
        for node in nodes:
            node.process.terminate()
        for node in nodes:
            self.wait_for_exit(node)
            self.repairs.append(functools.partial(self.restart_node, node))

    def inject_isolation(self) -> None:
        node, direction = self.choose_victim(), self.choose_option(["both", "outbound", "inbound"])
        for peer in self.list_peers(node):
            self.rules += build_link_rules(node, peer) * (direction != "inbound")
            self.rules += build_link_rules(peer, node) * (direction != "outbound")

    def inject_firewall(self) -> None:
        """Blocks the connections that a node opens to its peers, or those that it accepts."""
        node, is_outbound = self.choose_victim(), self.choose_option(["outbound", "inbound"]) == "outbound"
        action = self.choose_option(["drop", RESET])
        for peer in self.list_peers(node):
            source, target = (node, peer) if is_outbound else (peer, node)
            self.rules.append(build_request_rule(source.group_id, target, action))

    def inject_link_cut(self) -> None:
        source, target = self.generator.sample(self.cluster.nodes, 2)
        self.incident.details.append(f"{source.name} to {target.name}")
        rules = build_link_rules(source, target, self.choose_option(["drop", RESET]))
        self.rules += rules[: self.choose_option([1, 2])]

    def inject_random_cuts(self) -> None:
        for source, target in self.generator.sample(
            list(itertools.permutations(self.cluster.nodes, 2)), self.choose_option([3, 6, 9])
        ):
            self.incident.details.append(f"{source.name}>{target.name}".replace("node-", ""))
            self.rules.append(build_request_rule(source.group_id, target))

    def inject_split(self) -> None:
        minority = [self.choose_victim(), self.choose_victim()]
        for node in minority:
            for peer in (peer for peer in self.cluster.nodes if peer not in minority):
                self.rules += build_link_rules(node, peer) + build_link_rules(peer, node)

    def inject_packet_loss(self) -> None:
        node, action = self.choose_victim(), f"numgen random mod 100 < {self.choose_option([5, 20, 40])} drop"
        for peer in (*self.list_peers(node), self.cluster.store):
            self.rules += build_link_rules(node, peer, action) + build_link_rules(peer, node, action)

    def inject_dead_connections(self) -> None:
        """Drops the packets of the existing connections to a server, as a firewall does after it has lost its state."""
        target = self.cluster.store if self.choose_option(["store", "peer"]) == "store" else self.choose_victim()
        command = ["ss", "-Htn", "state", "established", f"dport = :{target.port}"]
        lines = subprocess.run(command, check=True, capture_output=True, text=True).stdout.splitlines()
        ports = "{ " + ", ".join(["1", *(line.split()[2].rsplit(":", 1)[1] for line in lines)]) + " }"
        self.rules += [f"tcp sport {ports} tcp dport {target.port} drop", f"tcp dport {ports} tcp sport {target.port} drop"]

    def inject_cache_loss(self) -> None:
        for _ in range(20):
            self.generator.choice(self.cluster.nodes).send_request("POST", "/admin/drop-caches")
            time.sleep(0.1)

    def inject_pause_all(self) -> None:
        for _ in self.cluster.nodes:
            self.inject_pause()

    def inject_client_cut(self) -> None:
        build_rule = {"requests": build_request_rule, "responses": build_response_rule}[
            self.choose_option(["requests", "responses"])
        ]
        self.rules.append(build_rule(CLIENT_GROUP_ID, self.choose_victim()))

    def inject_client_loss(self) -> None:
        action = f"numgen random mod 100 < {self.choose_option([20, 40, 60])} drop"
        for node in (self.choose_victim(), self.choose_victim()):
            self.rules += [build_rule(CLIENT_GROUP_ID, node, action) for build_rule in (build_request_rule, build_response_rule)]

    def inject_store_cut(self) -> None:
        build_rule = {"requests": build_request_rule, "responses": build_response_rule}[
            self.choose_option(["requests", "responses"])
        ]
        self.rules.append(build_rule(self.choose_victim().group_id, self.cluster.store))

    def inject_power_loss(self) -> None:
        """Kills a node whose connections are not closed."""
        node = self.choose_victim()
        self.rules += [f"ct mark {node.group_id} drop", f"tcp dport {node.port} drop", f"tcp sport {node.port} drop"]
        set_packet_rules(self.rules)
        node.stop_process()
        self.repairs.append(lambda: self.restart_node(node))

    def inject_ambiguous_swaps(self) -> None:
        kinds = [{"type": "drop_response"}, {"type": "error", "status": 500}, {"type": "error", "status": 503}]
        kinds += [{"type": kind, "delay_ms": delay} for kind in ("late_write", "delay") for delay in (300, 4000)]
        self.store_faults += [{"kind": kind, "operations": ["put"], "probability": 0.05} for kind in kinds]

    def inject_late_swaps(self) -> None:
        kind = {"type": self.choose_option(["late_write", "delay"]), "delay_ms": self.choose_option([1000, 5000, 12000])}
        self.store_faults.append({"kind": kind, "operations": ["put"], "access_key_id": self.choose_victim().name})

    def inject_damaged_reads(self) -> None:
        kinds = [
            {"type": "truncate_body"},
            {"type": "outage"},
            {"type": "error", "status": 500},
            {"type": "delay", "delay_ms": 2500},
        ]
        self.store_faults += [{"kind": kind, "operations": ["get"], "probability": 0.05} for kind in kinds]

    def inject_store_errors(self) -> None:
        """Unlike the other faults of the store, it also affects listings, copies and deletions."""
        kinds = [{"type": "drop_response"}, {"type": "error", "status": 503}, {"type": "error", "status": 500}]
        kinds += [{"type": "late_write", "delay_ms": 3000}, {"type": "delay", "delay_ms": 700}]
        self.store_faults += [{"kind": kind, "probability": 0.06} for kind in kinds]

    def inject_slow_store(self) -> None:
        kind = {"type": "delay", "delay_ms": self.choose_option([150, 400, 900])}
        self.store_faults.append({"kind": kind, "probability": self.choose_option([0.5, 1])})

    def drop_all_caches(self) -> None:
        for node in self.cluster.nodes:
            node.send_request("POST", "/admin/drop-caches")

    def inject_throttled_store(self) -> None:
        """Limits each partition to 18 reads and 12 writes a second for each unit of `node_count`."""
        partition_count, node_count = self.choose_option([(16, 1), (1, 4), (1, 15)])
        self.store_limits |= {"profile": "throttled", "partition_count": partition_count, "node_count": node_count}
        self.drop_all_caches()

    def inject_congested_store(self) -> None:
        self.store_limits[self.choose_option(["bucket_bandwidth", "client_bandwidth"])] = self.choose_option([1, 4, 15])
        self.drop_all_caches()

    def inject_backup_outage(self) -> None:
        kind = self.choose_option([{"type": "outage"}, {"type": "drop_response"}, {"type": "late_write", "delay_ms": 8000}])
        self.store_faults.append({"kind": kind, "bucket": BACKUP_BUCKET, "probability": self.choose_option([0.3, 1])})

    def inject_key_revocation(self) -> None:
        """Affects only a run with encryption. The nodes need up to 2 s to reload the file, and 1 s to try the key again."""
        write_key_file(self.cluster.directory, is_revoked=True)
        self.repairs += [lambda: write_key_file(self.cluster.directory), lambda: time.sleep(3)]

    def inject_outage(self) -> None:
        store = self.cluster.store
        match self.choose_option(["kill", "drop", "refuse"]):
            case "kill":
                store.stop_process()
                self.repairs[:0] = [store.start_process, lambda: store.wait_until_ready(30, "/_admin/counters")]
            case mode:
                self.rules += [
                    build_request_rule(node.group_id, store, "drop" if mode == "drop" else RESET) for node in self.cluster.nodes
                ]

    def run_incident(self, names: list[str], duration_seconds: float, quiet_seconds: float) -> None:
        incident = self.incident = Incident(names, start=time.monotonic())
        for index, name in enumerate(names):
            time.sleep(self.generator.uniform(0, 3) if index else 0)
            getattr(self, f"inject_{name}")()
            set_packet_rules(self.rules)
            incident.injected = incident.injected or time.monotonic()
            if self.cluster.store.process.poll() is None:
                self.cluster.set_store_faults(self.store_faults)
                if self.store_limits:
                    self.cluster.set_store_limits(self.store_limits)
        time.sleep(duration_seconds)
        for index, node in enumerate(self.cluster.nodes):
            if index not in incident.victims and node.send_request("GET", "/readyz")[0] != 200:
                incident.unready.append(index)
        incident.end = time.monotonic()
        set_packet_rules([])
        for repair in self.repairs:
            repair()
        self.cluster.set_store_faults([])
        if self.store_limits:
            self.cluster.set_store_limits({})
        self.rules, self.store_faults, self.store_limits, self.repairs = [], [], {}, []
        for node in self.cluster.nodes:
            if node.process.poll() is not None:
                incident.problems.append(f"{node.name} exited with status {node.process.returncode}")
                self.restart_node(node)
            if not node.wait_until_ready(READY_TIMEOUT_SECONDS):
                incident.problems.append(f"{node.name} is not ready: {node.send_request('GET', '/readyz')}")
        incident.ready = time.monotonic()
        with (self.cluster.directory / "faults.jsonl").open("a") as output:
            print(json.dumps(asdict(incident) | {"wall_offset": time.time() - time.monotonic()}), file=output)
        time.sleep(quiet_seconds)
