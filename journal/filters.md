# Filters, orderings and aggregates

## Problem

A filter of any shape must be exact, follow the null rules of the wire protocol, and share the first round with the
terms or vector codes. Write conditions evaluate the same filters on one document, and must agree with the index.
Times below come from `examples/keyword_timing.rs`, with the method and noise that `keyword-search.md` describes.

## One representation of a condition

Every value operator compiles to a set of dictionary keys (a list, or a range with an optional matcher) and one flag:
whether a missing value matches. The document path and the index path both interpret that, so the null rules exist
once. Negations are complements, which keeps the logic two-valued. The test's reference compares typed values and
shares none of this.

Choices where the protocol is silent:

| Case | Result |
|---|---|
| `Lte null`, `Gt null`, `Gte null` | missing rows; rows with a value; all rows |
| An empty array | is a value, so `Eq null` does not match it |
| Text without tokens | `ContainsAnyToken` matches nothing; the other two match every row that has the attribute |
| `ForEachUnique` of a missing or empty array | the null group |
| A score of a missing attribute | 0, also under `Decay`, where treating it as the value 0 would rank it first |

## Dense bit sets

Intermediate results are dense: 6 KB at 50,000 rows, 1.25 MB at 10 million. Postings of many terms arrive unsorted,
which costs a compressed bitmap an insertion into a sorted array each, and BM25 tests membership for each posting.
Compressed bitmaps were not timed. `And` and `Or` fold operands as they complete, so 10,000 operands do not hold
10,000 results. Operands do not short-circuit each other, since that would make their reads sequential.

## Postings or column

A key range is either the union of its postings, or a scan of the rank column. Both take one round, so the choice is
made from sizes in the root. The first rule took the column once the term blocks exceeded 1/8 of it. That sent
`django/db/**`, a few percent of the rows, through a scan of all of them; 1/2 then made a filter on half of 1M rows
spend 15 ms on postings, so the rule is 1/4.

`**/*.py` matches most of the dictionary. A prose query takes 165 microseconds without it, and with it:

| Step | Microseconds |
|---|---|
| First version: a regex on each key, and the postings of each match | 1,369 |
| No `memcmp` with an empty range start | 1,070 |
| One wildcard between literals is a suffix test; matching ranks go to a column scan | 384 |

The first and last rows are from one comparison and the middle one from another; the first difference includes about
90 microseconds of faster scoring. The `memcmp` was a surprise: `key >= start` with an empty `Vec` was 13% of a
profile. The likely cause is glibc's masked AVX-512 load on the vector's dangling pointer. The suffix test and the
column scan were not timed separately. Other globs and all regexes still compile an automaton for each query.

## Token sequences

| Option | Cost |
|---|---|
| Positions in the index | a larger index for every namespace and every cold query; not built |
| Verify the rows that have all tokens, at the operator | reads rows that another operand excludes anyway |
| Evaluate the whole filter to a subset and a superset, and verify the difference | chosen |

A sequence contributes nothing to the subset and its all-tokens rows to the superset, and `Not` swaps the two. So
verification is one round however many sequences there are, and `And(path, sequence)` reads only that path's rows.
A sequence of common words alone still reads every row that has them all.

## Orderings, `limit.per` and groups

- Ranks order the rows of one segment. Merging segments needs keys, so a field of up to 4 MiB is read whole in the
  first round; a larger one costs a round. Each page scans the column, so paging through 10 million rows is slow.
- `limit.per` ranks 8 times more candidates until enough remain. For scores and orderings this only repeats work on
  bytes that have been read. An approximate vector search needs new rounds, and stops at 10,000 candidates.
- A segment keeps only its first `limit` groups. The first version kept all of them, so 8 `ForEachUnique` keys on one
  row of 1,000 elements would have enumerated 1e24 groups.

## Tests

Random requests run on random layouts with deletions, against a linear scan: 40 seeds of 100 requests in the suite,
and 600 seeds once. Round counts are asserted on 50,000 rows, in one segment and in six. To check the tests, the
MAXSCORE bound was made too small and the early read of result rows was removed; five tests failed.
