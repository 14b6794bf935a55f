# Aggregates, asynchronous copies and pinning

## Problem

The Python SDK 3.5.1 has five more aggregates, expressions, `start_copy_from` and `pinning`. Each was a 400, and so was the `encryption` value that the metadata returns.

The SDK's source distribution has 44 tests in 11 files that call a server. Against `coldtier dev`, 42 pass. One expects the vendor's billing, and one that
new rows are unindexed (`exhaustive_search_count`) and that a query takes over 0 ms. None of them covers the new features, so those have their own tests.

## Aggregates

| Question | Rejected, and not built | Chosen |
|---|---|---|
| `Min`, `Max`, `Distinct` | Decoding each row's value: strings would need the rows | The ranks in the column. Only the selected keys are decoded, in the same round |
| An expression as a group key | A second grouping algorithm on hashed values | Its values are ranked, which gives the form of a stored column |
| `CountDistinct` between units | HyperLogLog, which is not exact. The keys, which can have megabytes | 128-bit hashes, at most 2,000,000 |
| Percentiles | The vendor's 160 buckets, whose error depends on the range. A t-digest, whose result depends on the order of merges | `sketches-ddsketch` at 1% without a bucket limit, so every layout gives the same bits |
| A zero divisor in a group beyond `limit` | Evaluating only the returned groups: a segment's first groups are not the result's, so the error would depend on the layout | All matching rows are evaluated |

`tests/index/query/aggregates.rs` compares 3,000 random queries with a linear scan, in random layouts and partitions.

### Speed

The first version, measured like [Fuzzy](grep-lines-and-fuzzy.md#measurements), over all rows, in ms:

| Query | 50,000 warm | cold | 1M warm | cold |
|---|--:|--:|--:|--:|
| `Avg` and `Max` | 1.9-3.1 | 173-174 | 12-18 | 197-209 |
| `CountDistinct` of paths | 1.3-2.7 | 169-171 | 10-12 | 186-196 |
| `ApproxPercentile` | 3.3-5.3 | 171-175 | 43-59 | 229-242 |
| `Sum` of a `Div`, by `DateTrunc` to days | 5.5-8.6 | 176-183 | 79-136 | 285-345 |

The last two missed the warm limit of 50 ms. These CPU times at 1M rows are of the development profile on a busy machine, in three alternating runs of 15 queries:

| Change | Percentile | By day |
|---|--:|--:|
| None | 55-56 | 139-142 |
| An expression of one attribute is evaluated once for each distinct value; a histogram takes counts | 16-18 | 86-89 |
| `DateTrunc` finds its boundaries by binary search, instead of decoding 1M distinct times | 16-17 | 56-59 |

The grouping still misses the limit in that build, and was not timed again in a release build. It partitions the rows by group and then gathers each group's values,
which are scattered. One pass that adds each row to its group's accumulator would avoid both.

## Asynchronous copies

A record in the store would need a lease, a takeover and a collector. A task on the entry node would need an idempotency key that outlives
its 10 minutes, or a late poll would recreate a deleted namespace. Neither was built.

Instead the token holds the whole operation: an id, the source, and the destination's `snapshot_version` at the start. The commit requires that version,
and stores the id in the head. So any owner can answer a poll: the head has the id, or has another version, or the copy can safely start again.
A paused former owner cannot apply it a second time. The cost: after the owner's failure, nothing resumes the copy until a poll.

A merge with the commit that replaces a namespace once dropped that id, so finished copies were reported as failed; the tests of failover found it.

Progress counts whole objects, since the store's copy reports nothing in between.

## Pinning

The replicas of a hot namespace already stay cached, follow commits and survive their owner. Pinning is a lower bound on their number, stored in the head.
The owner is an additional server, so one replica survives its failure and restarts the set on the next owner. After all nodes have stopped, only a request does:
a list of pinned namespaces in the store would cost every node a periodic read. Pinning takes other tenants' cache, so it needs `admin`.
