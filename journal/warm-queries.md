# Warm queries

## Problem

A node should answer 3,000 vector or 2,000 mixed queries a second per core over HTTP, at 50,000 rows and recall 0.95,
returning text. That is 330 and 500 microseconds of CPU time from socket to socket. The p99 should be 10 ms from memory
and 25 ms from disk. Current figures are in [performance.md](../docs/performance.md#warm-queries).

The machine was a 32-thread virtual AMD EPYC (Zen 5) without performance counters, at a load average of 30 to 160. The
same binary varied by a factor of two between runs. So comparisons are between processes that ran at the same time,
between variants interleaved in one process (best of 8 passes), or between shares of one `perf` profile.

## Where the time went

Django corpus, one request thread, before any change:

| Queries | Microseconds | Largest shares |
|---|--:|---|
| vector | 220 to 260 | code scan 38%, kernel 12%, parsing the vector 8%, allocator 5%, escaping the response 2.5% |
| keyword | 430 | scoring passes 27%, decoding and seeking postings 22%, term lookup 8%, candidate scan 8% |
| mixed, with writes to the one namespace | 1,200 | builds 24%, page faults 7%, then a flat profile of per-segment work |

**Wrong guess:** that the HTTP stack mattered. hyper, the axum layers and the engine's bookkeeping each stayed under 1%, so
they are unchanged. A forwarding node spent 100 microseconds a query at a load average of 100, half of it in the kernel.

## Changes, each by itself

**Prefetching the codes.** The scan prefetched the first KiB of the next cluster, and ran at about 15 GB/s. It now prefetches
one block for each block that it scans, across cluster boundaries. Share of the node's profile, three nodes at once:

| Prefetch | Vector | Filtered |
|---|--:|--:|
| first KiB of the next cluster | 42% | 41% |
| 3 blocks ahead | 31% | 30% |
| 8 blocks ahead | 28% | 30% |

That is about 40% less scan time; the distance is 6. Queries per second alone could not show it: one round gave 4,016, 3,854
and 4,001, and the next 2,956, 3,890 and 3,912.

**Parsing the vector.** The sign and the digit count of an element are unpredictable. Taking 8 digits at a time, without
branching on either, cut 768 elements from 25.5 to 11.1 microseconds (30.7 to 14.3 for 17-digit text). The sum is formed in
`f64`; within 16 units of the midpoint of two `f32` the general parser takes over, so rounding is still correct.

**BM25.** Microseconds in `examples/keyword_timing`, with one change turned off at a time:

| Turned off | Prose | Code |
|---|--:|--:|
| nothing | 117 | 276 |
| AVX2 gather of the packed lengths | 131 | 319 |
| wide vectors for the division, the threshold test and the candidate scan | 139 | 323 |
| AVX-512 (AVX2 only) | 120 | 279 |
| unpacking frequencies on first use | 115 | 278 |
| term lookup without assembling keys | 117 | 280 |
| branch-free varint postings | 117 | 283 |

The last three are within the noise on one large segment. They were made for the small segments that writes leave, where
term lookup and varints were 8% of the profile, but their gain there was not isolated. Over HTTP, all together gave
1,666 and 1,882 against 2,992 and 2,914 queries a second. Scores have the same bits as before.

Considered and not built: pruning on `f32` or on bounds without lengths, since exact rescoring then costs a block decode for
each term and candidate, about as much as the scan; and unpacked lengths cached per segment, which would double a head's memory.

**Deletions.** Every query turned the deletion bitmap into a bit set, and every write dropped the cached document frequencies.
A segment now keeps the bit set, and the counts survive a write with a log of the rows deleted since. With 2,500 deleted rows
and 10 more before each query, keeping the counts gives 283 against 336 microseconds for prose, and 476 against 624 for code.

**Filters.** A range or a glob compared one packed rank at a time. With AVX2 unpacking, BM25 under `**/*.py` takes 190 instead
of 271 microseconds. The matches also went from a bit set to a Roaring bitmap, to its serialized form, and back to a bit set
for the vector search; that conversion is gone. Filtered vector queries rose from 1,350 to 1,970 a second with both changes
and the faster parser.

**Disk reads.** A job read its 16 ranges one after another. It now announces them all with `POSIX_FADV_WILLNEED`. With a 32 MiB
memory cache for 420 MB of data, and the cache file dropped from the page cache every 20 ms, two alternating runs gave:

| | p50, ms | p99, ms | Read from the device |
|---|---|---|---|
| serial | 11.2, 9.6 | 46.5, 41.4 | 1.6 GB |
| announced | 6.4, 5.6 | 30.8, 23.4 | 1.2 GB |

The jobs also share one read buffer (zeroing was 3% of that profile), and a hit across cache blocks coalesces them from 16 KiB
instead of 64 KiB on (copying was 2% of the mix). Neither was timed by itself. Checksums are 9% of a query from disk, since
the hash library selects its instruction set at compile time.

## Operators

`scripts/time_operators.py` found orderings, attribute scores and aggregates to take 13 to 630 ms at a million rows.

| Operator | Cause | Change |
|---|---|---|
| ordering | two column reads and a comparison for each row | 64 rows at once are compared with the current last row |
| `group_by` | an ordered-map lookup for each row, and an insert and removal beyond the limit | a counting sort by one part of the key at a time |
| `Sum`, `Attribute` | the dictionary became 32-byte values, even for 10 computed attributes | numbers only, and single lookups until they have cost as much as decoding all |
| `Saturate`, `Decay` | `powf` for the exponent 1 | skipped |
| BM25 in an exhaustive score | a seek for each row and term | a scan when the rows are dense |
| `ContainsTokenSequence` | tokenizes every row that has all the tokens | no allocation per token, which gained little; it needs positions in the index |

## The thread that runs a query

The old rule ran every row query inline up to 250,000 rows, unless it had a regular expression, a token sequence or a large limit.
Scaled from a million rows, that put up to 60 ms (`BM25` plus `Decay`) on an async thread, and 16 subqueries or 1,000 operands counted as one.
It also sent a `Count` of 2,001 rows, which takes microseconds, to the pool. `query_cost.rs` now sums a cost for each operator, fixed and
per row, and runs a query inline up to 2 ms. The constants assume many distinct values, since it does not know their number.

## Throttling

The first comparison on an otherwise idle machine showed a **loss**: 1,540 to 1,950 vector queries a second per core, against the
baseline's 2,390 to 3,020. A namespace above a fifth of the node's cores runs on low-priority threads while others are active,
and its own first requests had counted as such activity for 5 s. That is fixed. With real contention the handoff remains: two
thread wake-ups a query, a quarter of the profile, and colder caches. It cancels this page's gains when one saturated
thread serves a few namespaces. A throttled thread that took an account's next query without sleeping would avoid most of it.

## Open

- The throttled handoff, and the write path's share of the mix.
- A dictionary of unique numbers decodes at 20 to 30 ns a key. A plain numeric column would make `Sum` and `Attribute` memory-bound.
- A filter used as the only score sorts all its ties.
