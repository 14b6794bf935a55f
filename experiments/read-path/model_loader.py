"""Models the loader's policy on the fleet workload. See journal/read-path.md."""

import math
from dataclasses import dataclass

import numpy as np

NAMESPACE_COUNT, NODE_COUNT, QUERY_RATE, DURATION, DECAY_SECONDS = 8000, 3, 200, 60, 120


@dataclass(frozen=True)
class Policy:
    """Sizes are in MB, and times in seconds."""

    size_per_reuse: float = 24
    load_rate: float = 130
    capacity: float = 3750
    displacement_factor: float = 2
    correlation_interval: float = 0.1


class Node:
    """One node's demand, residents and load queue."""

    def __init__(self, policy: Policy, sizes: list[float]) -> None:
        self.policy, self.sizes = policy, sizes
        self.uses: dict[int, tuple[float, float]] = {}
        self.missing_sizes: dict[int, float] = {}
        self.queue: set[int] = set()
        self.time = self.loaded_size = 0.0

    def count_uses(self, index: int) -> float:
        """Returns the decayed use count of namespace `index`."""
        count, time = self.uses.get(index, (0.0, 0.0))
        return count * math.exp((time - self.time) / DECAY_SECONDS)

    def compute_priority(self, index: int) -> float:
        """Returns the uses per MB of namespace `index`."""
        return self.count_uses(index) / self.sizes[index]

    def try_insert_resident(self, index: int) -> bool:
        """Returns whether namespace `index` fits or displaces enough residents."""
        excess = sum(self.sizes[other] for other in [*self.missing_sizes, index])
        excess -= self.policy.capacity
        max_priority = self.compute_priority(index) / self.policy.displacement_factor
        residents = self.missing_sizes | {index: self.sizes[index]}
        for victim in sorted(self.missing_sizes, key=self.compute_priority):
            if excess > 0 and self.compute_priority(victim) < max_priority:
                excess -= self.sizes[victim]
                del residents[victim]
        if excess <= 0:
            self.missing_sizes = residents
        return excess <= 0

    def load_until(self, time: float) -> None:
        """Advances the loads to `time`."""
        available, self.time = (time - self.time) * self.policy.load_rate, time
        for index in sorted(self.queue, key=self.compute_priority, reverse=True):
            if available == 0:
                break
            if index in self.missing_sizes or self.try_insert_resident(index):
                size = min(available, self.missing_sizes[index])
                self.missing_sizes[index] -= size
                self.loaded_size += size
                available -= size
            if not self.missing_sizes.get(index):
                self.queue.remove(index)

    def record_query(self, index: int) -> bool:
        """Returns whether namespace `index` is warm."""
        if self.time - self.uses.get(index, (0, -1))[1] >= self.policy.correlation_interval:
            self.uses[index] = (self.count_uses(index) + 1, self.time)
        if (self.count_uses(index) - 1) * self.policy.size_per_reuse >= self.sizes[index]:
            self.queue.add(index)
        return self.missing_sizes.get(index) == 0


def simulate_loss(policy: Policy, seed: int) -> tuple[float, float]:
    """Returns the warm share of later queries, and the loaded MB per query."""
    random = np.random.default_rng(seed)
    sizes = np.clip(random.lognormal(math.log(110) - 0.5, 1, NAMESPACE_COUNT), 10, 600).tolist()
    weights = 1 / np.arange(1, NAMESPACE_COUNT + 1)
    nodes = [Node(policy, sizes) for _ in range(NODE_COUNT)]
    time, results = 0.0, []
    for index in random.choice(NAMESPACE_COUNT, QUERY_RATE * DURATION, p=weights / weights.sum()):
        if time < DURATION:
            node, burst_size = nodes[index % NODE_COUNT], 6 if random.random() < 0.03 else 1
            node.load_until(time)
            results += [node.record_query(index) for _ in range(burst_size)]
            time += random.exponential(burst_size / QUERY_RATE)
    later_count = len(results) - sum(len(node.uses) for node in nodes)
    return sum(results) / later_count, sum(node.loaded_size for node in nodes) / len(results)


if __name__ == "__main__":
    for variant in [
        Policy(),
        *(Policy(size_per_reuse=size) for size in (8, 10_000)),
        *(Policy(load_rate=rate) for rate in (30, 60, 1000)),
        Policy(correlation_interval=0),
        Policy(displacement_factor=1),
    ]:
        warm_share, loaded = np.mean([simulate_loss(variant, seed) for seed in range(6)], axis=0)
        print(f"{variant}: {warm_share:.0%} warm, {loaded:.2f} MB loaded per query")
