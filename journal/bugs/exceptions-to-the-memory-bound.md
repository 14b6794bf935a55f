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

### Bodies near 250 MB

These are single runs, before on a release build and after on a debug build.

| Body of 238 to 253 MiB | Before | After |
|---|--:|--:|
| Incompressible strings | 840 | 601 |
| Filterable strings | 1,360 | 589 |
| Text with a full-text index | 813 | 597 |
| Vectors in base64, and text | 713 | 582 |
| With `upsert_condition` | 984 | 576 |
| `patch_rows` | 863 | 665 |

- **Causes.** A write held its body, its staged rows, their index and its whole output, and the upload added about 200 MiB. A condition kept a copy of each row, and binding one of each patch.
- **Fixes.** Upserts above 96 MiB are staged in scratch files, and uploaded while they are built. If the disk fails, they are built in memory.
  A condition keeps only the attributes of its `$ref_new`. Binding frees each parsed patch.
- **Failed attempt.** Scratch files with the output in memory left 806 and 923 MiB for the first two.
- **Cost.** Such a write uses the scratch disk, and holds a build thread while its upload is behind. A disk that starts to hang delays it by 10 s.
- **Tests.** `patches_and_conditional_upserts_are_held_once`, `large_upsert_survives_scratch_fault.py`, and `memory_bound_has_exceptions.py` with `--large-body` and `--conditional-body`.

## Left open at the time

Later entries fix [the writes](known-23-large-writes-exceed-memory-bound.md), [the rows](known-24-large-rows-exceed-memory-bound.md), [the rebuild](known-25-39-builds-without-scratch-disk.md) and [the connections](known-26-stalled-connections-exceed-memory-bound.md).

| Workload | Before | After | Cause |
|---|--:|--:|---|
| 8 million rows in `upsert_columns` | 1,688 | 1,309 | Several lists have an element for each row. 3 million take 604 |
| 12,000 unfinished uploads of 16 kB | 727 | 656 | A request takes 40 KiB, and a body's first 16 KiB have no reservation |
| A rebuild of 480 MB of text with a full scratch disk, on a debug build | 902 | | It runs in memory |
| Patches that give one row 36 million array elements | | 1,653 | A patch decodes its whole row. A query of it takes 528 |
| 8 million `deletes` | 1,955 | | As for rows. 3 million take 757 |
| 238 MiB of vectors with one digit for each element | 1,483 | 987 | The parsed values are larger than their JSON, which stays for retries |
| 7.5 million distinct strings in 236 MiB | 1,436 | 840 | Likewise |

The parser alone holds 590 to 840 MiB for 8 million rows, so no change of a later step suffices. A write that is prepared again inside its commit keeps its parsed rows, and is built in memory.
A bound for every body needs a streaming parser. A bound for connections needs a lower limit on their number, which would refuse requests that work today.
