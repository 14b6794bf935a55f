# One write of millions of values exceeded the memory bound

- **Found by** the review of the known issues. [An earlier entry](exceptions-to-the-memory-bound.md) has the first fixes.
- **Cause.** A write held all its rows as parsed and as bound values, at 32 to 112 bytes each, and reserved only the size of its body. Its ids, lookups and effects took another 200 bytes for each row.
- **Fix.** [Rows stay in the body](../deferred-rows.md) above 96 MiB of decoded values, and a write reserves by that size. Operations are kept in the row encoding, and ids are looked up in batches.
- **Still open.** Millions of long string ids in a body of 250 MB, since the write holds the body and a copy of its ids: `--long-ids` takes 959 MiB.
- **Tests.** The options of `memory_bound_has_exceptions.py` below, the tests of `wire/write/deferred_tests.rs`, and `upserts_without_scratch_files_are_built_in_parts_and_keep_their_conditions`.

These are single runs in MiB with a bound of 768, before on a release build and after on a debug build.

| Option | Workload | Before | After |
|---|---|--:|--:|
| `--many-rows` | 8M upserts | 1,331 | 628 |
| `--many-deletes` | 6M deletes of stored rows | 1,687 | 567 |
| `--many-patches` | 3M patches | 1,617 | 579 |
| `--short-elements` | 250 MB of vectors with one digit for each element | 947 | 590 |
| `--schema-change` | 250 MB that is prepared again | 1,682 | 614 |
| `--concurrent-rows` | 20 writes of 2 MB, with 850,000 values each | 960 | 360 |
| `--body-without-scratch-disk` | 250 MB of filterable strings | 1,375 | 622 |

`--short-elements` stays among the timed scripts, because a debug build needs 25 to 30 s of its 40.
