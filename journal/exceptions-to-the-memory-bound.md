# Large writes and many connections exceed the memory bound

**Partly fixed.** The manual listed these workloads as exceptions, and none had a test. The figures are peaks in MiB of a release build.
The bound is 768 MiB, or 576 MiB for the connections, whose node has a cache of 64 MiB. Its descriptor limit admitted about 9,000 of the 12,000 at once.

## Fixed

| Workload | Before | After | Cause | Fix |
|---|--:|--:|---|---|
| A write of 250 MB, in most runs | 861 | 685 | It held its body, its parsed rows and their bound copies at once | Binding frees each parsed upsert |
| A write of 7.5 million short strings | 832 | 605 | Likewise | Likewise |
| 12,000 unfinished uploads of 100 kB | 725 | 439 | Each read that fills a connection's buffer doubles it, up to 64 KiB | Above 2,048 connections, a read has at most 4 KiB |

- **Cost.** Beside 3,000 idle connections, six writes of 90 MB took 8.3 s instead of 7.9 s.
- **Tests.** `write_holds_one_copy_of_its_parsed_upserts`, `reads_are_short_only_among_many_connections`.

Loading many namespaces with a cache of 64 MiB reached 394 MiB on a debug build, and is a regression test.

## Open

`tests/faults/memory_bound_has_exceptions.py` shows the first four, and the plain write of 250 MB. That one is not reliably fixed:
a debug build peaked at 646 to 741 MiB in twelve runs, and once at 806 MiB on a busy machine. The cause of the spread was not isolated.

| Workload | Before | After | Cause |
|---|--:|--:|---|
| 253 MiB with `upsert_condition` | 1,231 | 999 | The commit keeps a copy of the rows for the condition |
| 8 million rows in `upsert_columns` | 1,688 | 1,309 | Several lists have an element for each row |
| 12,000 unfinished uploads of 16 kB | 727 | 656 | A request takes 40 KiB, and a body's first 16 KiB have no reservation |
| A rebuild of 480 MB of text with a full scratch disk, on a debug build | 902 | | It runs in memory |
| 240 MiB with a full-text index | 935 | 875 | The body stays for retries, and the segment is built in memory |
| 238 MiB of vectors with one digit for each element | 1,483 | 1,311 | Likewise |
| 7.5 million distinct strings in 236 MiB | 1,436 | 1,431 | Likewise |
| 253 MiB of `patch_rows`; 8 million `deletes` | 918; 1,955 | | The fix covers only upserts |

A write that is prepared again inside its commit also keeps its parsed rows. A bound for every body needs a streaming parser, a body on disk and a build that spills.
A bound for connections needs a lower limit on their number, which would refuse requests that work today.
