# Hiding a token's rows

## Problem

A token's filter was one more operand of the query, and removed rows from the snapshot only for BM25. Each other use of a count, a limit or the filter's text was a [leak](bugs/security-8-token-reads-hidden-rows.md).

## Design

`HiddenRowCache::hide_rows` marks the other rows as deleted before a plan starts, on the owner, on workers and in sessions. A result may then depend on them only as it does on deleted rows.

| Rejected | Why |
|---|---|
| Hiding only for queries with a score | The next operator that counts rows leaks again, and highlights still see the filter |
| A session for every query of a token, as BM25 had | It copies the request and reserves memory twice, skips the audit of recall, and prefixes its errors differently |
| One fixed memory limit | Row sets and decoded columns grow with the stored rows, so the operand size at which a query fails still measures them |

Version 0.4.0 reads a session's `visible_rows` only for BM25, and expects the filter in the request. Without it there, such a server would return every row. So the coordinator also sends it as `hidden_rows`.

## What still depends on hidden rows

| Channel | Why it stays |
|---|---|
| Latency | Rows share segments, dictionaries and posting lists. Only a copy for each filter would separate them |
| `snapshot_version` | `min_snapshot_version` needs one counter for all writers |
| The schema | It belongs to the namespace, and a token may read it |
| Which neighbors `ANN` misses | The clusters are trained on all rows. `kNN` is exact |
| The last bit of a float `Sum` whose values span about 2^53, and which of two invalid rows fails an aggregate | They follow the order of the visible rows in their segments |
| The refusal of row sets above 128 MiB and 32 bytes a row | It takes over 128 scored or inexact filters, and over 50,000 stored rows with the most operators. Without it, one query could exhaust the node |

That refusal shows sizes. Only latency is known to answer a question about a value that the holder chooses.

## Cost

One node, 80 ms a round, and a vector query of 50,000 rows of 256 dimensions, half of them visible. One run of 9 cold queries each, in ms; the new build is not a release build.

| Median; slowest | 0.4.0 | Now |
|---|--:|--:|
| The key, with the same filter | 264; 269 | 259; 267 |
| The token | 261; 267 | 260; 343 |
| The token and an overlay of 600 rows | 262; 272 | 262; 269 |

Warm, the token took a median of 3.1 ms, and the key with the filter 3.4. A namespace of 1M rows was not measured; it now pays for every query [what BM25 did](tenant-control.md#the-cost-of-a-token).
