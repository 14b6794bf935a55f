# Three query phases

## Problem

A query was one future over all segments. BM25 read postings and derived weights in one function, and a hit held an index into the
snapshot's segment list. No part of it could run on another node, or be merged with another namespace.

## Design

A coordinator sends serializable tasks to units, each a subset of one snapshot's segments. `query/task.rs` has the interface.
`execute_query` is the coordinator with one unit. `execute_task` runs one task without state, so any node can repeat it.

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| Barrier | One for each phase of the request: a hybrid query's vector search would wait for the postings, and take a further storage round | Each subquery passes through its phases alone |
| The filter's reads | In the rank phase: a further storage round | If the statistics need a round, it also reads the filter and the keys. A warm statistics task does not evaluate the filter |
| State | Sessions on workers: a retry must find the same node | The local unit keeps its inputs between tasks. A stateless task reads them again, from the node's cache |
| Statistics | A map by attribute and token: a filter in a score has no key, although its match count orders the clauses and so decides a score's last bit | Integers in the order of the operands. Units whose shapes differ fail the query |
| Ids and sort keys | With every hit: a single unit would read ids that it never needs, and each unit would read rows outside the page | Further tasks, only for ties between units, orderings by attributes and `limit.per`. Each costs a network round |
| `limit.per` | A global loop over growing candidate counts, with each unit's excluded rows | Each unit caps its own rows, and the merge caps again. `query/merge/rankings.rs` says why no row is lost |
| Pages of an approximate search | Global stages: a network round for each | A merge of the units' own sequences, whose prefixes are stable |
| Float sums | In the order of segment ids: a branch gives its segments new ids, so its sums could differ from its source's | Each segment's total is sent, and they are added in the order of their bits |

An approximate search has since gained [shared bounds](shared-bounds.md) and global stages. Its result depends on which segments share a unit,
though not on the node. Whoever forms units must derive them from the snapshot alone. The limit on a result's values is global;
those on its structure and on working memory apply to each unit.

## Checks

4,800 random requests, on random layouts split into random units, return the bits of a single unit, with every message serialized.
Half of the runs give each task an empty cache. The bounds on storage rounds of the basic query kinds also hold with one unit for each segment.

Seven faults were injected: local token totals, no score remainders, no ids for ties, no second cap, truncated long keys, the filter's
reads in the rank phase, and unordered sums. The tests detected six. Compensated summation hid the last, which now has a test of its own.

## Cost

Warm plans in one thread, without the server. Times are microseconds: the range over four alternating runs on a loaded machine,
each the mean of 30 queries' best of 100. The results were equal.

| Query | 100 rows: instructions before, after | Before | After | 31,020 rows in 3 segments: before | After |
|---|---|---|---|---|---|
| BM25 | 224,000, 243,000 | 15–20 | 17–19 | 71–96 | 73–76 |
| ANN | 443,000, 458,000 | 27–37 | 28–30 | 1,607–2,376 | 1,557–1,675 |
| Hybrid | 584,000, 618,000 | 40–58 | 44–46 | 1,806–2,620 | 1,741–1,899 |
| Ordering | 191,000, 200,000 | 12–16 | 13–15 | 55–75 | 55–59 |
| 100 groups | 807,000, 879,000 | 59–81 | 64–67 | 155–192 | 164–197 |

The tasks cost 1.5 to 5 µs for each request, which only the smallest namespace shows. A list of totals for each segment and group first
cost 986,000 instructions; one flat list for each group removed more than half of the increase.
