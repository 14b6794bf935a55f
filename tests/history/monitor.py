"""Observes a cluster during a run: its memory, the counters that prove which mechanisms ran, and the moves of slots."""

import io
import json
import re
import threading
import time
from collections import Counter

from cluster import Cluster

COUNTER_PATTERN = re.compile(
    r"(?m)^coldtier_(scattered_queries|unit_tasks|unit_retries|unit_hedges|remote_merges|remote_upserts|replica_reads"
    r"|backup_bytes|storage_throttles|storage_overloads)_total\S* (\S+)$"
)


def decode_slot_epochs(stored_map: bytes) -> list[int]:
    """Returns the epoch at which the term of each slot began. See crates/coldtier-cluster/src/map/codec.rs."""
    stream = io.BytesIO(stored_map[1:])

    def read_integers(count: int) -> list[int]:
        values = []
        for _ in range(count):
            value, shift = 0, 0
            while (byte := stream.read(1)[0]) >= 128:
                value, shift = value | (byte - 128) << shift, shift + 7
            values.append(value | byte << shift)
        return values

    def read_length() -> int:
        """Also reads the tag of an option, which is its number of elements."""
        return read_integers(1)[0]

    read_integers(2)  # The header of the edit log.
    for _ in range(read_length()):
        stream.read(read_length())
    epoch, _secret = read_integers(2)
    read_integers(read_length())  # The editor.
    read_integers(2 * read_length())  # The takeover.
    for _ in range(read_length()):  # The members.
        stream.read(read_length())
        stream.read(read_length())
        read_integers(3)
    read_integers(2 * read_length())  # The tombstones.
    epochs = [epoch - age for age in read_integers(3 * read_length())[1::3]]
    assert len(epochs) == 16384, f"the routing map has {len(epochs)} slots, expected 16384"
    return epochs


class Monitor:
    def __init__(self, cluster: Cluster, map_path: str) -> None:
        """`map_path` is the path of the routing map on the store."""
        self.cluster, self.map_path = cluster, map_path
        self.counters_by_process: dict[int, Counter[str]] = {}
        self.stop_event = threading.Event()
        self.threads = [threading.Thread(target=task, daemon=True) for task in (self.sample_nodes, self.record_moves)]
        for thread in self.threads:
            thread.start()

    def sample_nodes(self) -> None:
        while not self.stop_event.wait(1):
            for node in self.cluster.nodes:
                try:
                    node.enforce_memory_limit()
                except OSError:
                    continue  # The process has exited.
                process_id, (status, text) = node.process.pid, node.send_request("GET", "/metrics")
                if status == 200 and process_id == node.process.pid:
                    self.counters_by_process[process_id] = counters = Counter[str]()
                    for name, value in COUNTER_PATTERN.findall(text.decode()):
                        counters[name] += int(float(value))

    def record_moves(self) -> None:
        """Writes each set of slots with a new term to `moves.jsonl`, with the period in which the map changed."""
        previous_map, previous_epochs, previous_start = b"", list[int](), 0.0
        with (self.cluster.directory / "moves.jsonl").open("w") as output:
            while not self.stop_event.wait(0.25):
                start, (status, stored_map) = time.monotonic(), self.cluster.store.send_request("GET", self.map_path)
                if status != 200:
                    continue
                if stored_map != previous_map:
                    end, epochs = time.monotonic(), decode_slot_epochs(stored_map)
                    slots = [slot for slot, epoch in enumerate(previous_epochs) if epoch != epochs[slot]]
                    print(json.dumps({"start": previous_start, "end": end, "slots": slots}), file=output, flush=True)
                    previous_map, previous_epochs = stored_map, epochs
                previous_start = start

    def stop_threads(self) -> None:
        """Prints the counters. They are lower bounds, since a killed node loses the counts since its last sample."""
        self.stop_event.set()
        for thread in self.threads:
            thread.join()
        print(f"counters of all nodes: {dict(sum(self.counters_by_process.values(), Counter[str]()))}", flush=True)
