# One query of many namespaces

## Problem

A query named one namespace. On 25 real repositories, 25 requests sorted by their fused scores had an MRR of 0.20, and one merged namespace 0.66, because BM25 statistics
and ranks were local. A merged namespace doubles storage and writes. The [phases](query-phases.md) could already merge units, but every unit derived from one head on one node.

## Design

The entry node opens a *session* on the server of each namespace, and runs `coordinate_query` on the units of all sessions. A session runs its tasks as the namespace's own
[scattered query](scatter.md) would, so a large namespace keeps its workers, hedges and retries. Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| Who holds a head | The entry node, as a replica does: 256 heads of up to 512 KiB, with their tails, on every node | The namespace's server, which has it and its cache |
| Finding that server | A peer message with its own rules for owners, replicas, successors and leases | An internal read that `route_read` routes like a query. The server also checks the API key again |
| State between phases | A head's sequence in each task: the server must keep old heads for an unknown time, and bind the request again | A session with the snapshot and the encoded request. The coordinator closes it, and a lost coordinator's expire |
| Messages | One for each namespace and phase: over 1,000 for 256 namespaces | One for each server and phase. A batch of *all* pending tasks would make a keyword ranking wait for the vector rows, so each subquery's phase is its own batch |
| A lost session | Opening only that one again: the statistics of the others are then of another snapshot | All start over, at most three times, without the server that did not answer |
| A head from storage on a node without the lease | Its 223 ms of invisibility before the first task: 350 + 80 + 223 + 160 ms exceeds the 750 ms of a failover | The coordinator withholds the response for that time, which the phases overlap |
| Schemas | Equal schemas: repositories differ in attributes that no query names. A union of schemas: a further phase | Each session binds the request itself. Only attributes that rank, group or score must agree |
| Shares | Each namespace's own: one query would get 256 shares of the cores and the store | One tenant for all tasks of the query |
| Cache | The speculative load of a first query: 29 GB for 256 namespaces | Above four namespaces, a segment is loaded only on reuse. A session does not pin its head, and a first use promotes no block |
| The link | No bound; a bound on the running sessions. See below | A window of 24 MiB in flight for each tenant and node |

A first query fences no head. A second one costs one PUT for each namespace, and saves a GET in each later one.

## Checks

600 random queries of random subsets of five namespaces (one scattered, one empty), with and without [overlays](overlays.md), return the JSON of one merged namespace.
The recorded history counts each such query as a read of every namespace that it names. With 20 faults on four nodes, 12,930 such reads and 20 restores or replacements kept every
guarantee, and the checker detected all 30 doctored records.

## Measurements

`scripts/measure_unions.py`: eight nodes of four threads with links of 200 MB/s, on an idle machine of 32 cores. Namespaces have 50,000 synthetic rows, and those beyond 25 are copies.
The standard mix, one query at a time, one run each. This is the first version, before the [shared bounds](shared-bounds.md) and the window.

| Namespaces | Warm p50; p99 | CPU | Cold p50; slowest | Rounds | GETs | MB | Recall@10 of 10 queries |
|---|---|---|---|---|---|---|---|
| 25 (500 warm, 30 cold queries) | 8.5; 13.0 ms | 41 ms | 411; 510 ms | 3.4 | 650 | 103 | 1.00 |
| 256 (50 and 5) | 26; 42 ms | 430 ms | 1,320; 1,775 ms | 3.8 | 7,633 | 1,304 | 0.99 |

With the shared bounds and the window, 20 cold queries of 25 namespaces all took 3 rounds, with 299 GETs and 84 MB. That was a development build whose eight nodes shared two cores of a loaded machine, so
its times (median 456 ms, slowest 566) are upper bounds. Neither it nor the warm figures were repeated on an idle machine, and the shared bounds add two messages to a warm vector search.

**The limit.** Three rounds take 240 ms. The busiest of 8 owners has about 6 of 25 namespaces, whose 25 MB take its link 125 ms, so a query with four rounds cannot meet 450 ms. Keyword queries, with
3 rounds and 31 MB, took at most 337 ms. At 256 namespaces the links alone need 815 ms. Each namespace reads the codes for its own ten neighbors, although most have none of the result. A bound from
the centroids in the heads, before any code is read, would remove most of those bytes and the second probes. It is not built.

**A neighbor.** 64 cold namespaces of 10,000 rows on two nodes, and a cold query of another namespace 100 ms later, which takes about 270 ms alone. Medians of 10, on a loaded machine.
Only the last two rows have the shared bounds, and differ by nothing else of note.

| Bound | The query | Its neighbor |
|---|---|---|
| None | 642 ms, 123 MB | 440 ms |
| 12 sessions at a time, by their expected bytes | 970 ms, 85 MB | 324 ms |
| **24 MiB of actual reads** | 738 ms, 89 MB | 372 ms |

A limit on sessions repeats each step in waves, also one that reads a few rows. `storage_round_trips` does not count the wait for the window.

## Wrong guesses

- A query with four times the cache's bytes displaced a busy namespace. The head cache was suspected, and got access counts, which changed nothing and were removed. The cause was in the block cache:
  a later phase hit the blocks of an earlier one, which promoted them. Such a query now reads a small namespace whole again in each phase that has lost it, up to four times in that test.
- A discarded large output lost its reads from the statistics. Hedges and merges were suspected first.
