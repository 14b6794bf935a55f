# Mixed overload exceeded the memory bound again

- **Found by** `tests/faults/mixed_overload_exceeds_memory_bound.py`, which had guarded [the budgets](../memory-budgets.md).
- **Symptom.** It failed in two consecutive runs of the fault suite, beside other scripts, at 813 and 793 MiB with a bound of 768.
- **Outside the suite** it held in seven runs, at 641 to 735 MiB. Four runs of 0.4.0 had 641 to 704 MiB, beside four of those with 641 to 686.
- **Cause.** Only the governor's thread returned freed memory and shrank the caches, so the bound depended on that thread's delay. Queued disk writes also kept up to 192 MiB after the cache had shrunk, which was the first guess and is the smaller part.
  Both were provoked, as below. Which of them the suite met was not observed.
- **Fix.** A request that reserves 8 MiB or more near the bound reclaims memory itself, before it allocates. A shrinking cache drops queued writes.
- **Cost.** Such a request reads the resident size. Near the bound it purges on its request thread.

Single runs on three cores of a busy machine. Before is a release build and after a development build, which reclaimed from 416 MiB of overhead instead of the final 384.

| Peak MiB | Before | After |
|---|--:|--:|
| No contention | 602 | not run |
| Three busy loops and a writer with `fsync` | 600 | not run |
| Cache disk limited to 10 MB/s | 687 | not recorded |
| Governor's thread at idle priority | 826 | 744, 674 |
| Both of the last two | not run | 740 |

- **Tests.** The unchanged script, `request_reclaims_only_if_its_reservation_approaches_the_bound` and `queued_writes_hold_at_most_as_much_as_the_memory_tier`.
