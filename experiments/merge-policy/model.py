"""A time-stepped model of a bulk load under merge policies. See journal/bulk-ingest.md.

Sizes are in rows. A write waits while the namespace has the maximum number of objects.
"""

import statistics
from collections.abc import Callable
from dataclasses import dataclass

STEP_SECONDS = 0.05
BATCH_ROWS = 5000
LONG_MERGE_ROWS = 120_000
SETTLE_SECONDS = 5
WRITE_CPU_SECONDS, WRITE_ROW_RATE_MAX, WRITER_COUNT = 55e-6, 36_000, 4
MERGE_CPU_SECONDS, MERGE_ROW_RATE_MAX, MERGE_FIXED_SECONDS = 40e-6, 85_000, 0.5


@dataclass
class Merge:
    inputs: list[int]
    remaining_rows: float
    remaining_seconds: float = MERGE_FIXED_SECONDS

    def is_long(self) -> bool:
        return sum(self.inputs) > LONG_MERGE_ROWS


@dataclass
class Policy:
    limit_exponent: float
    # With a share of 0, the smallest objects merge as soon as 4 of them double every input.
    fan_in_share: float
    cancels_when_idle: bool = False


def count_tier(sizes: list[int], get_growth_factor: Callable[[int], float]) -> int:
    def is_tier(count: int) -> bool:
        largest = sizes[count - 1]
        return max(2, get_growth_factor(largest)) * largest <= sum(sizes[:count])

    return next(filter(is_tier, range(len(sizes), 1, -1)), 0)


def select_inputs(policy: Policy, sizes: list[int], merges: list[Merge], limit: int) -> slice:
    all_sizes = sizes + [size for merge in merges for size in merge.inputs]

    def compute_fan_in(largest: int) -> float:
        return policy.fan_in_share * (limit - sum(size > 2 * largest for size in all_sizes))

    is_long = [merge.is_long() for merge in merges]
    while any(is_long) and sum(sizes) > LONG_MERGE_ROWS:
        sizes = sizes[:-1]
    count, doubling_count = count_tier(sizes, compute_fan_in), count_tier(sizes, lambda _: 2)
    if count < 4 and not merges and len(sizes) > limit * (0.75 if policy.fan_in_share else 0.5):
        count = max(doubling_count, 2)
    elif count < 4:
        count = doubling_count if len(all_sizes) >= limit and merges and all(is_long) else 0
    if sum(sizes[:count]) <= LONG_MERGE_ROWS:
        return slice(count)
    return slice(max(0, count - max(4, int(compute_fan_in(sizes[count - 1])))), count)


def simulate_load(policy: Policy, row_count: int, core_count: int) -> tuple[float, float, float]:
    """Returns rows per second until settled, write amplification and the longest wait."""
    sizes: list[int] = []
    merges: list[Merge] = []
    seconds = built_rows = wait_seconds = wait_seconds_max = settle_at = 0.0
    loaded_rows, written_rows = 0, row_count
    while (
        loaded_rows < row_count or seconds < settle_at or (merges and not policy.cancels_when_idle)
    ):
        limit = int(12 * max(1, loaded_rows / 50_000) ** policy.limit_exponent)
        running = [m for m in merges if m.is_long()][:1]
        running += [m for m in merges if not m.is_long()][:2]
        is_building = built_rows < min(WRITER_COUNT * BATCH_ROWS, row_count - loaded_rows)
        write_cores = is_building * min(
            core_count * 4 / (4 + len(running)), WRITE_ROW_RATE_MAX * WRITE_CPU_SECONDS
        )
        built_rows += STEP_SECONDS * write_cores / WRITE_CPU_SECONDS
        if built_rows >= BATCH_ROWS:
            wait_seconds += STEP_SECONDS
            if len(sizes) + sum(len(merge.inputs) for merge in merges) < limit:
                sizes.append(BATCH_ROWS)
                built_rows, loaded_rows = built_rows - BATCH_ROWS, loaded_rows + BATCH_ROWS
                wait_seconds_max, wait_seconds = max(wait_seconds_max, wait_seconds), 0
                settle_at = seconds + SETTLE_SECONDS
        busy_count = sum(merge.remaining_rows > 0 for merge in running)
        for merge in running:
            if merge.remaining_rows > 0:
                rate = (core_count - write_cores) / busy_count / MERGE_CPU_SECONDS
                merge.remaining_rows -= STEP_SECONDS * min(rate, MERGE_ROW_RATE_MAX)
            elif merge.remaining_seconds > 0:
                merge.remaining_seconds -= STEP_SECONDS
            else:
                merges.remove(merge)
                sizes.append(sum(merge.inputs))
                written_rows += sizes[-1]
        sizes.sort()
        while inputs := sizes[(selected := select_inputs(policy, sizes, merges, limit))]:
            del sizes[selected]
            merges.append(Merge(inputs, sum(inputs)))
        seconds += STEP_SECONDS
    if merges or sum(sizes[:-1]) > 0.1 * sizes[-1]:
        written_rows += row_count
        seconds += row_count / min(core_count / MERGE_CPU_SECONDS, MERGE_ROW_RATE_MAX)
    return row_count / seconds, written_rows / row_count, wait_seconds_max


def main() -> None:
    million = [650_000, 800_000, 1_000_000, 1_200_000]
    loads = [(million, 12), (million, 3), ([3_500_000, 5_000_000], 3)]
    print("rows/s, amplification, longest wait for: 1M on 12 cores; 1M on 3 cores; 5M on 3 cores")
    policies = [Policy(exponent, share) for exponent in (0, 0.18, 0.27) for share in (0, 0.45)]
    for policy in [*policies, Policy(0.18, 0.45, cancels_when_idle=True)]:
        cells = []
        for row_counts, core_count in loads:
            results = [simulate_load(policy, row_count, core_count) for row_count in row_counts]
            rates, factors, waits = zip(*results, strict=True)
            mean_rate, mean_factor = statistics.mean(rates), statistics.mean(factors)
            cells.append(f"{mean_rate:,.0f}; {mean_factor:.1f}; {max(waits):.0f} s")
        print(policy, *cells, sep=" | ")


if __name__ == "__main__":
    main()
