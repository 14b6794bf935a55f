# Branches that share segments

Format version 4 replaces the references of this entry by [checkpoints](checkpoints.md).

## Problem

A branch was a copy: 115 MB for each teammate, a cold cache, and a failure above 10 s or 5 GB. Sharing is easy, but
collection must then know who uses a segment, without relying on a clock or a lease. And 300 ms allow three storage round trips.

## Options

Only the last one was built.

| Design | Why not |
|---|---|
| Register the branch in the source's head, by a swap | On a busy source, another node's swap loses every race. Asking the source's owner makes branches depend on it |
| A reference under each segment's origin | For a branch of a branch, the origins are known only after a read: five rounds |
| Each namespace retains what its direct branches name | Release moves up one level for each sweep. A restore from a branch makes a cycle, in which two tombstones retain a segment for each other for ever |
| **One reference under the source; the collector follows them** | Chosen. No head has counts or a list of branches, and a retained segment is an ordinary orphan |

## Why it is safe

1. A branch operation stores its reference, and *then* reads the source's head. A collector sees a segment replaced, and *then*
   lists the references. One of them sees the other's write. The same holds at each further level.
2. A reference names an upload generation. The operation commits only while the branch's head is at or below it, and
   raises the head above it. A collector that finds the head not yet above it raises it, by a swap. After either swap, the
   head shows all that this operation will ever add.
3. A restored namespace treats its own old segments as shared. Adopting them was the first plan. But then the references could be deleted, and a
   paused collector, which had seen the segment replaced, would find nothing that protects it.

The reference is stored while the destination's head is being read, so its generation is a guess. It is the Unix time in seconds, which
is nearly always high enough. A low guess only repeats the attempt.

A collection that deletes segments now costs one more LIST, and a GET and a LIST for each branch. With over 32 branches it leaves the
segments to the daily sweep. A chain of N deleted branches that still passes on a segment costs each sweep N² / 2 reads; chains are not shortened.

A branch is not compacted before its first write. Otherwise each branch of a source that has just been loaded would settle by itself, and share nothing.

## Simulation

Random copies and deletions gave only 1,022 swaps of heads with shared segments in 6,000 seeds, since a destination is rarely empty. A client that
replaces one namespace after another by a branch of the previous one gives 844 in 1,000. With it, five of six [weakened rules](../tests/mutations/README.md)
fail within 150 seeds: `branch-no-reference.patch`, `branch-only-direct.patch`, `branch-ignores-cycle.patch`, `branch-commit-ignores-fence.patch` and
`branch-collector-no-fence.patch`. The sixth, `branch-cached-source.patch`, has a direct test.

## Copies

A fixed long deadline would let an abandoned copy commit long after newer writes. So the owner adds 1 s for each MB of the source, and the forwarder
waits for as long as the owner is a member. The copy runs in a task that outlives its client. It lets all its requests end before it deletes their objects, because a cancelled
request can still complete in the store. A segment above 5 GB passes through the node; `UploadPartCopy` would avoid that, and was not built.

## Changing the embedding model

Segments already allowed rows without a vector, so this only removed three checks. Requiring every vector in an upsert would break the
running writers when a column is added. Requiring none would hide a common mistake. An upsert now needs one. The oldest column orders the rows, so the one that
serves keeps its layout until it is dropped. Patches are built inside the commit, so one namespace's patches do not run in parallel.

## Measurements

`experiments/lifecycle/measure.py` used the Python SDK on `coldtier dev`: three nodes, the `brief` profile, 768 `f16` dimensions. It was the development build, at a
load average of 85 to 490 on 32 cores, so the rows that compute are upper bounds. In this profile a copy inside the store takes no time by the byte.

| Rows | 100 | 50,000 | 250,000 |
|---|--:|--:|--:|
| Branch: median and maximum of 20 | 257, 284 ms | 258, 269 ms | 262, 279 ms |
| Copy | 257 ms | 255 ms | 271 ms |
| First load, for comparison | 0.3 s | 33 s | 72 s |
| Patch a new column into every row | 0.14 s | 35 s | 130 s |
| Drop the old column | 97 ms | 97 ms | 217 ms |
| Recall@10 of the new column, 20 queries | 1.00 | 0.99 | 0.95 |
| [Purge](erasure.md) of one deleted row | 1.2 s | 24 s | 13 s |

A second run of 50,000 rows, on a later build at a load average near 100, took 255 ms for a branch (at most 266), 9.6 s for the load, 23 s for the patches and 4.2 s for the purge.
12,000 seeds of the simulation passed on that build.

## Copies above 5 GiB

S3 refuses such a CopyObject with a 400, and the bytes then pass through the node, as between buckets. `object_above_5_gib_is_copied` does that with 5.4 GB against a mock server.
UploadPartCopy would save the transfer, but was not built: it is a second path, for unstriped segments of over 2M rows only.
