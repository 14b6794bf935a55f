# One write of millions of values exceeded the memory bound

- **Found by** the review of the known issues. [An earlier entry](exceptions-to-the-memory-bound.md) has the first fixes.
- **Cause.** A write held all its rows as parsed and as bound values, at 32 to 112 bytes each, and reserved only the size of its body. Its ids, lookups and effects took another 200 bytes for each row.
- **Fix.** [Rows stay in the body](../deferred-rows.md) above 96 MiB of decoded values, and a write reserves by that size. Operations are kept in the row encoding, and ids are looked up in batches.
- **Long ids.** Millions of string ids in a body of 250 MB still took 959 MiB, since the write held a copy of them. An operation now has only the offset of its id in the body, if all ids exceed 8 MiB.
  That costs a further scan of the body, and decoding an id at each use. It gave 759 MiB, but 836 for 8M ids of 28 bytes. So the write order lists the hashes of such ids once, and a build without vectors keeps one permutation: 689 and 754.
  The second figure is near the bound, and a slower store holds more parts of the upload. One unpaired surrogate had copied the whole body (920 MiB), and now copies only its row: 675.
- **Still open.** A patch keeps its values until its commit, and 250 MB of one-digit vector elements are 500 MB as floats: `--vector-patches` takes about 820 MiB. Patches of text take 646.
  Leaving them in the body needs random access to each column of a row, in every attempt of the commit. That was not built.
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
On saturated cores it missed that deadline, which the script took for a failed set-up, and so failed a run of all checks. It now reports that as the broken promise.
