# Roots outside the head

## Problem

Every commit uploads the head, which held each segment's root: about 0.7 MB for each million rows.

## Options

| Option | Cost | Decision |
|---|---|---|
| A `roots` object that is read beside the head | A second GET for every cold query, although a namespace of 100 rows may take one. The coordinator reads all roots | [Measured](#the-roots-object) and rejected |
| The root after the segment's data, for every segment | A fourth round below 250,000 rows | Rejected |
| The same, only in a scattered namespace | One round, which also reads the vector directory. A filtered query can take five | Chosen |

## Design

The head keeps a *stub*: the root without its block indexes, row offsets, symbols and vector index. It has what commits and merge policies need.
The executor, which is the only code that reads segments, loads the missing roots before a plan starts. Opening the data of a stub panics, so no
read can mistake its empty indexes for the real ones.

[Stubs alone](bounded-segments.md#each-mechanism-by-itself) make a save six times smaller, for one round.

## The `roots` object

A namespace below 1.5M rows still uploads its roots with each save. `experiments/roots-object.patch` stores a stub for every root above 32 KiB, writes those roots to a fixed key before the commit,
and reads that key beside a cold head. These are the counts of `main_job_cost.rs` at 50,000 rows, in virtual time.

| Design | Cold rounds | Cold GETs | Cold MB | PUTs for each save | MB for each save |
|---|--:|--:|--:|--:|--:|
| Roots in the head, and a tail of 512 KiB | | | | | 0.79 |
| **The same, with 256 KiB in a session** | 3 | 15.13 | 1.56 | 1.14 | 0.67 |
| And the `roots` object | 3 | 16.13 | 1.56 | 1.14 | 0.29 |

It saves 0.38 MB of each save, which is 4 ms at 90 MB/s, and no money, since stores charge for requests. A cold query reads the same bytes in the same rounds, and exceeds its budget of 16 GETs.
A reader cannot know before its first response whether the object exists. So a namespace of 100 rows would need two GETs instead of one, and the fleet, where about a quarter of the queries are first ones,
an estimated 7.2 requests for each query instead of its limit of 7. One GET, three rounds and small saves cannot all hold for one namespace, and the first two are the main job.

These variants were rejected on paper:

| Variant | Why not |
|---|---|
| Stubs only during an editing session | A kill leaves the namespace with a fourth round, and the busiest namespaces are those in a session: about 1.5% of the fleet's first queries |
| The same, with a stored list of such namespaces that tells readers to fetch `roots` | Three more PUTs for each session, and a new shared object for each node to read |
| The saves in a second object, read in the second round | Two objects would form the commit point, which changes fences, sweeps and backups |
| Only the roots that a query needs | A keyword query would skip 0.33 MB, but the ranges must be known before the first response |
| Compressing the root | Deflate saves 12%. Of its 376 KB, 224 are the codes of the centroids of clusters and residual lists, and 28 are row offsets |

So a save stays above the 0.65 MB that it had before routing. Only fewer centroids would close that gap.
