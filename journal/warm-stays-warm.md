# A cached namespace stays cached

## Problem

A cached namespace of 1M rows had a p99 of 119 to 163 ms under writes, and 0.6 to 0.9 storage reads for each query.

## Causes

They were found by reading the loader, and each has a test in `crates/coldtier-storage/tests/storage/loader.rs`.

| Cause | Change |
|---|---|
| One object could take half of a tier. 1M rows have 2.2 GB, and the default disk cache has 4 GiB, so the last rows were never loaded | An object may take all the space for resident objects: seven eighths of the disk, or three quarters of the memory |
| Without a disk, a load entered the probation queue, and evicted its own first blocks while older ones stayed | The blocks of a resident object enter the protected queue if memory is the larger tier |
| A new object had no uses, so it could displace nothing, and a busy node waited for up to 16 queries before it loaded it | It inherits the uses of the namespace's objects |
| An output was cached only as a side effect of its upload: not if another node built it, or if the disk was behind | If the namespace is queried and mostly resident, the commit waits for the load, for 1 s and the bytes at 25 MB/s. Blocks that only memory has are written to the disk |
| A replaced object kept its space for minutes, by its recent uses | It stops being resident at the commit, and leaves memory a second later |

**Wrong guess:** that the protected queue would suffice. Its insertions promoted older probation blocks behind the loaded ones, which were then evicted first. Loaded blocks now start as referenced.

A commit does not wait in a namespace without queries, so that a bulk load does not pass through its owner's link.
