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
A sequence of common words alone still read every row that has them all, until [token pairs](token-pairs.md).

## Orderings, `limit.per` and groups

- Ranks order the rows of one segment. Merging segments needs keys, so a field of up to 4 MiB is read whole in the
  first round; a larger one costs a round. Each page scans the column, so paging through 10 million rows is slow.
- `limit.per` ranks 8 times more candidates until enough remain. For scores and orderings this only repeats work on
  bytes that have been read. An approximate vector search needs new rounds, and stops at 10,000 candidates.
- A segment keeps only its first `limit` groups. The first version kept all of them, so 8 `ForEachUnique` keys on one
  row of 1,000 elements would have enumerated 1e24 groups.

## Filters on the vector distance

The `far-rows` classes of `vector_benchmark` exclude exactly the rows nearest to the query. The neighbors then lie in any
cluster that reaches the cutoff, so the rank model of [cold-queries.md](cold-queries.md) drops too many of them. With the
large-segment path forced (`has_few_codes` returning false), Django gave a recall@10 of 0.891, below the minimum of 0.9.

| Option, on Django with that path forced | Prose recall without the nearest 1% | Effect on other filters |
|---|--:|---|
| Drop no clusters if the leading ones have under a tenth of the mean selectivity | 0.891 | Up to 15% more bytes |
| Drop no clusters behind any opposing filter | 0.924 | A directory reads 2.18 MB instead of 1.42 |
| Drop none if such a filter also yields 10 candidates a neighbor | 0.924 | None here, but ordinary queries reach that count at 1M rows |
| Then also probe for 32 times the neighbors, with bounds of 2 standard errors | 0.961 | Likewise |
| **A second pass if the exact distances are almost equal** | 0.958 | None measured |

Behind a cutoff, the first squared distance exceeds 0.98 of the tenth. That held for all 1,200 queries without the nearest 1%
or more, and for none of the directory or farthest-files queries with 40 or more candidates. It now triggers the second pass, for
32 times the neighbors, and no second pass drops clusters. Cells are before → after, with the large-segment path forced:

| Corpus | Excluded rows | Prose recall | Code recall | Rounds | MB before the last round |
|---|---|---|---|---|---|
| Django | 0.1% | 0.914 → 0.962 | 0.972 → 0.983 | 2.0 → 3.1 | 0.9 → 2.1 |
| | 1% | 0.891 → 0.958 | 0.935 → 0.986 | 2.1 → 4.0 | 1.7 → 8.0 |
| | 50% | 0.913 → 0.915 | 0.910 → 0.941 | 5.9 → 6.3 | 66 → 69 |
| | 99% | 0.952 → 0.985 | 0.975 → 0.991 | 2.1 → 3.4 | 1.3 → 6.1 |
| Second corpus, not tuned on | 0.1% | 0.951 → 0.980 | 0.974 → 0.981 | 2.0 → 2.9 | 1.0 → 2.2 |
| | 1% | 0.931 → 0.976 | 0.958 → 0.989 | 2.0 → 4.0 | 1.7 → 7.7 |
| | 50% | 0.936 → 0.937 | 0.937 → 0.945 | 5.5 → 5.8 | 52 → 54 |
| | 99% | 0.962 → 0.985 | 0.969 → 0.989 | 2.1 → 3.5 | 1.1 → 5.7 |

With a second pass, the megabytes include the rows of the first, which used to be the last round. Without forcing, Django's
prose recall rose from 0.936 to 0.966 at 0.1%, and from 0.924 to 0.959 at 1%. None of this was measured at 1M rows or more.

**Wrong guess:** that the search misses neighbors when the nearest half is excluded; bounds of 3 standard errors gave only 0.919.
The benchmark computed its expected rows from `f32` vectors, but stored `f16` ones. At the median distance ten neighbors span about
5e-5, so the rounding reorders them. Against the stored vectors, recall is 0.992 to 0.997 on both corpora.

## Near matches ahead of the cutoff

One match near the query defeated the ratio of the first to the tenth distance. A grid of cutoffs, selectivities and near matches showed
two more failures: the ratio of 0.98 depends on the data's dimension, and precise codes or few matches never gave the 40 candidates that a second pass required.

`truncation.rs` now tests every run of up to 12 gaps that starts among the neighbors, against the spacing that the neighbor model predicts.
Two rules deepen the first pass where too few gaps remain for that test. Cells are recall on 20,000 rows of 12 dimensions with the large-segment path, 20 queries each:

| Near matches; the others | Before | Runs below a probability of 1e-4 | Below 1e-3, and less is dropped if a large share is excluded | **And up to 400 more matches are required** |
|---|--:|--:|--:|--:|
| 3; all from rank 1,000 | 0.875 | 0.990 | 0.990 | 0.990 |
| 3; a tenth from rank 10,000 | 0.815 | 0.980 | 0.980 | 0.980 |
| 1; all from rank 19,800 | 0.740 | 1.000 | 1.000 | 1.000 |
| 30; all from rank 18,000, top 100 | 0.819 | 0.999 | 0.998 | 0.998 |
| None; a tenth from rank 1,000 | 0.820 | 1.000 | 1.000 | 1.000 |
| None; 1% from rank 10,000 | 0.805 | 0.805 | 1.000 | 1.000 |
| 7, evenly spaced; a tenth from rank 700 | | 0.870 | 0.895 | 0.925 |
| 3, evenly spaced; a tenth from rank 400 | | 0.895 | 0.900 | 0.910 |

Of 144 cells, four remain below 0.95, and the last row is the lowest. Their cutoff removes 40 to 70 matches, and its gaps are within chance.

Those figures are for runs of at least 5 gaps. At 1M rows, one of 52 ordinary queries had such a run by chance, and took 6 rounds and 609 ms.
Runs now have at least 7 gaps, which that query's distances pass, and the model's temperature applies only if 5 matches are missing for 10 neighbors.
Five cells are then below 0.95, and the lowest is still 0.910. The Django figures below were not repeated.

Without a model, the temperature is a share of the last neighbor's squared distance. On Django, 0.05 added up to 0.03 rounds a query to the farthest files.
**0.025** adds none, and raises prose with 3 near matches from 0.948 to 0.973 without the nearest 1%, and to 0.956 without the nearest 0.1%.
With the model forced, those are 0.982 and 0.974, and the farthest files take 2.00 to 2.03 rounds.

**Wrong guess:** that the density of matches up to the tenth would reveal the weak cutoffs. It raised the seventh row only to 0.875.

## Tests

Random requests run on random layouts with deletions, against a linear scan: 40 seeds of 100 requests in the suite,
and 600 seeds once. Round counts are asserted on 50,000 rows, in one segment and in six. To check the tests, the
MAXSCORE bound was made too small and the early read of result rows was removed; five tests failed.

## A cutoff that deletions leave

A review compared about 9,000 random filtered searches with a scan, on 15,000 to 319,000 real embeddings, with both metrics, two columns, missing values, deletions and up to six segments.
No result was short, repeated a row, had a row outside its filter or had a wrong distance. But deleting the rows nearest to a query, as a client does that removes its search results, is a cutoff too,
and only a filter without a key range could start the second pass. Earlier churn tests deleted files and directories, which leave no such edge.

Recall@10 of 60 queries, each on its own branch, before and after:

| Rows | Nearest rows deleted | Without a filter | With random filters |
|--:|--:|---|---|
| 50,000 | 100 | 0.954, 0.998 | 0.986, 0.987 |
| 50,000 | 3,500 | 0.923, 0.996 | 0.920, 0.989 |
| 319,000 | 1,000 | 0.897, 0.996 | 0.961, 0.971 |
| 319,000 | 22,330 | 0.664, 0.996 | 0.865, 0.970 |

Each column is the gain of one change. Without a filter, the pass is permitted if the leading clusters lack matches. With a key range, they lack matches for other reasons,
so it is permitted if over half of the nearest cluster is deleted. The tests on the exact distances still decide. After 4% of the files were deleted, none of 1,200 unfiltered queries took a second pass,
although a third of them were vectors of deleted rows. Nor did any of 800 queries, most of them filtered, of `bench run cold --edits 200 --directory-deletes 3`.
