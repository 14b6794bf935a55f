# Joined vector searches held all their codes at once

**Found by** the independent test of large namespaces.

**Symptom.** 16 uncached full scans in one request exceeded the memory bound.

**Cause.** A round is bounded, but each search kept the codes of its own round while it read rows. A plan's reservation counts only its latest rounds.

**Fix.** The searches of a plan share a budget of 64 MB for the uncached codes that they hold. The search that exceeds it takes a turn, and the others read no further codes until it has ended.
After each round they check whether it has read their bytes. The search of a scattered unit has a plan and a reservation of its own, and is unchanged.

**Not chosen.** A turn only for `full_scan`. A long page or an unrelated vector reads as much.

**Cost.** A cold request whose searches need over 64 MB of different codes takes further rounds. A cached search only sums the lengths of no missing ranges.

**Test.** `joined_searches_hold_at_most_one_batch_of_codes`.

## Still open: the rows of unrelated vectors

The independent test of that fix found that 16 cold searches for vectors unrelated to 200,000 rows take 778 to 794 MiB, against a bound of 576. Release 0.4.0 exceeds the bound too.

| Failed attempt | Peaks in MiB |
|---|---|
| Counting 16 KiB pages instead of bytes toward a round | 590 to 654 |
| Counting the gaps of up to 100 KB that the planner reads, in a round and in a batch of candidates | 669 to 696 |

Neither was kept. A further suspect is `read_selections`: unlike `read_ranges`, it keeps its cached blocks while it waits for a later round.

**Test.** The expected failure `joined_unrelated_searches_exceed_memory_bound.py`.
