# Joined vector searches held all their codes at once

**Found by** the independent test of large namespaces.

**Symptom.** 16 uncached full scans in one request exceeded the memory bound.

**Cause.** A round is bounded, but each search kept the codes of its own round while it read rows. A plan's reservation counts only its latest rounds.

**Fix.** The searches of a plan share a budget of 64 MB for the uncached codes that they hold. The search that exceeds it takes a turn, and the others read no further codes until it has ended.
After each round they check whether it has read their bytes. The search of a scattered unit has a plan and a reservation of its own, and is unchanged.

**Not chosen.** A turn only for `full_scan`. A long page or an unrelated vector reads as much.

**Cost.** A cold request whose searches need over 64 MB of different codes takes further rounds. A cached search only sums the lengths of no missing ranges.

**Test.** `joined_searches_hold_at_most_one_batch_of_codes`.

## The rows of unrelated vectors

The independent test of that fix found that 16 cold searches for vectors unrelated to 200,000 rows take 778 to 794 MiB, against a bound of 576. Release 0.4.0 exceeds the bound too.

| Failed attempt | Peaks in MiB |
|---|---|
| Counting 16 KiB pages instead of bytes toward a round | 590 to 654 |
| Counting the gaps of up to 100 KB that the planner reads, in a round and in a batch of candidates | 669 to 696 |

Neither was kept.

**Cause.** A GET includes the gaps between scattered rows, and a row was a slice of a cached block of 258 KB. So it held that block after its eviction, for as long as the plan kept the row: about ten times the reserved bytes.
Both attempts bounded one round, but a plan keeps the ranges of several. Also, `read_selections` kept its cached blocks while it waited for a later round.

**Fix.** In a round of at least 128 separate ranges, the needed pages of a block are copied as its GET ends, unless they are half of it. A selection that waits holds no block.

| Build | Peaks in MiB |
|---|---|
| Before | 790 |
| With the copies | 571 |
| With both: 11 requests | 483 to 569 |
| With both, on 400,000 rows: 3 requests | 516 to 548 |

The later three rows are of a debug build. The bytes and rounds are about the same as before: 1.4 GB in 9 rounds.

**Cost.** Such a round copies at most its needed bytes once.

**What remains.** The gaps of the GETs in flight have no reservation, and only the node's limit of 256 MiB bounds them. So the margin is as low as 7 MiB, and a run may still exceed the bound.
A window of 96 MB of gaps for each round would widen it, but gives a single such query a further round trip on a fast link. It was not built.

**Tests.** `results_of_a_scattered_round_do_not_hold_its_gaps` and `selections_that_wait_for_a_later_round_retain_no_cached_block`.
`joined_unrelated_searches_exceed_memory_bound.py` has passed in every run since, and remains a timing-dependent expected failure because of that margin.
