"""A time-stepped model of a bulk load under merge policies. See journal/bulk-ingest.md.

Sizes are in rows. A write waits while the namespace has the maximum number of objects.
"""

import itertools
import statistics
from dataclasses import dataclass

STEP_SECONDS = 0.04
BATCH_ROWS = 5000
LONG_MERGE_ROWS = 120_000
MIB_PER_ROW = 0.0021
SETTLE_SECONDS = 5


@dataclass
class Policy:
    object_count_max: int
    growth_factor: float
    limits_long_merges: bool


@dataclass
class Merge:
    inputs: list[int]
    remaining_seconds: float


def count_tier(sizes: list[int], growth_factor: float) -> int:
    counts = range(len(sizes), 1, -1)
    return next((n for n in counts if sizes[n - 1] * growth_factor <= sum(sizes[:n])), 0)


def select_inputs(policy: Policy, sizes: list[int], merges: list[Merge], is_full: bool) -> slice:
    is_long = [sum(merge.inputs) > LONG_MERGE_ROWS for merge in merges]
    has_long_merge = policy.limits_long_merges and any(is_long)
    while has_long_merge and sum(sizes) > LONG_MERGE_ROWS:
        sizes = sizes[:-1]
    count = count_tier(sizes, policy.growth_factor)
    if count < 4:
        if not merges and len(sizes) > policy.object_count_max // 2:
            count = max(count_tier(sizes, 2), 2)
        else:
            count = count_tier(sizes, 2) if has_long_merge and is_full and all(is_long) else 0
    is_limited = policy.limits_long_merges and sum(sizes[:count]) > LONG_MERGE_ROWS
    return slice(max(0, count - 4) if is_limited else 0, count)


def list_admitted_merges(merges: list[Merge]) -> list[Merge]:
    admitted = [merge for merge in merges if sum(merge.inputs) > LONG_MERGE_ROWS][:1]
    memory_mib = 0.0
    for merge in merges:
        if sum(merge.inputs) <= LONG_MERGE_ROWS:
            memory_mib += 24 + min(64, sum(merge.inputs) * MIB_PER_ROW / 3)
            admitted += [merge] * (memory_mib <= 128)
    return admitted


def simulate_load(policy: Policy, row_count: int, has_one_core: bool) -> tuple[float, float, float]:
    """Returns rows per second until settled, write amplification and the longest wait."""
    row_seconds, fixed_seconds = (50e-6, 0.1) if has_one_core else (22e-6, 0.45)
    sizes: list[int] = []
    merges: list[Merge] = []
    seconds = built_rows = wait_seconds = wait_seconds_max = 0.0
    loaded_rows, written_rows = 0, row_count

    def is_full() -> bool:
        return len(sizes) + sum(len(merge.inputs) for merge in merges) >= policy.object_count_max

    while loaded_rows < row_count or merges:
        admitted = list_admitted_merges(merges)
        writer_weight = 4 * (loaded_rows < row_count and built_rows < BATCH_ROWS)
        share = 1 / max(1, len(admitted) + writer_weight) if has_one_core else 1
        if writer_weight:
            built_rows += STEP_SECONDS * (share * 4 / 70e-6 if has_one_core else 45_000)
        if loaded_rows < row_count and built_rows >= BATCH_ROWS:
            wait_seconds = wait_seconds + STEP_SECONDS if is_full() else 0
            wait_seconds_max = max(wait_seconds_max, wait_seconds)
            if not is_full():
                sizes.append(BATCH_ROWS)
                built_rows, loaded_rows = built_rows - BATCH_ROWS, loaded_rows + BATCH_ROWS
        for merge in admitted:
            merge.remaining_seconds -= STEP_SECONDS * share
            if merge.remaining_seconds <= 0:
                merges.remove(merge)
                sizes.append(sum(merge.inputs))
        sizes.sort()
        while inputs := sizes[(selected := select_inputs(policy, sizes, merges, is_full()))]:
            del sizes[selected]
            written_rows += sum(inputs)
            merges.append(Merge(inputs, fixed_seconds + sum(inputs) * row_seconds))
        seconds += STEP_SECONDS
    if sum(sizes[:-1]) > 0.1 * sizes[-1]:
        written_rows, seconds = written_rows + row_count, seconds + row_count * row_seconds
    return row_count / (seconds + SETTLE_SECONDS), written_rows / row_count, wait_seconds_max


def main() -> None:
    million = [650_000, 800_000, 1_000_000, 1_200_000]
    loads = [(million, False), (million, True), ([3_500_000, 5_000_000], True)]
    print("rows/s, amplification, longest wait for: 1M on 12 cores; 1M on 1 core; 5M on 1 core")
    for options in itertools.product((12, 24), (2, 3), (False, True)):
        cells = []
        for row_counts, has_one_core in loads:
            results = [simulate_load(Policy(*options), n, has_one_core) for n in row_counts]
            rates, factors, waits = zip(*results, strict=True)
            mean_rate, mean_factor = statistics.mean(rates), statistics.mean(factors)
            cells.append(f"{mean_rate:,.0f}; {mean_factor:.1f}; {max(waits):.0f} s")
        print(Policy(*options), *cells, sep=" | ")


if __name__ == "__main__":
    main()
