# A window for the reads of copies

## Problem

A copy between buckets, the backup and a restore read parts of 8 MB, 14 at once. On a slow link that [failed other requests, and the copy itself](bugs/known-60-copies-fill-a-slow-link.md):
the responses stalled each other, and hedges and retries added to them.

## Options

Only the last one was built.

| Design | Why not |
|---|---|
| The bulk window | It starts at 128 MiB, so that an idle node loads a segment in one round trip. By the time it has halved, the reads are in flight |
| A fixed number of reads | One suits a slow link, and 14 a distant store whose connections are slow |
| Reads that must end within a fixed time | It takes slow connections for a full link, and stays at one |
| **Slow start, and a comparison with the rate of one connection** | Chosen |

The window starts at one read and doubles in each round trip. It halves when a read of over 1 s gets under 60% of the rate of one connection, or of 8 MB/s if that is less.
Each bucket has one, so that a hanging bucket delays no other. It keeps its size between copies.

## Measurements

A transfer of 160 MB, in virtual time at 80 ms a request (`copy_window.rs`):

| Link | Before | With the window | Slowest small read meanwhile |
|---|--:|--:|--:|
| 1 MB/s | 276 s | 162 s | 211 ms |
| 4 MB/s | | 41 s | 103 ms |
| 2 MB/s for each connection | | 25.5 s | |
| 90 MB/s for each connection | | 1.3 s | |

On processes, one run each: a restore at 2 MB/s takes 46 s and 89 MB, and 32 restores at 8 MB/s take 45 s.

## Cost

A node's first large copy from a bucket needs three more round trips of a part: by calculation 0.5 s on S3, and 12 s at 2 MB/s for each connection.
The eight members of a striped object can be in eight buckets, and so still start eight reads. The uploads of a copy have no such window.

A read that has had its permit for 8 s [counts only against its own tenant](bugs/hanging-copy-blocks-other-tenants.md).
