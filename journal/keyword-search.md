# Keyword search

## Problem

BM25 must be exact: N, document frequency and mean length count live rows across all segments, and a row scores the
same in the tail, in a segment and after compaction. Ties go to the smaller id. A cold query has one round for the
indexes and one for the rows. The Django corpus (49,875 chunks, `code` tokenizer) has 8.9 distinct terms and 53,900
postings per prose query, and 41 terms and 183,400 postings per pasted-code query.

## How it was measured

```
cargo run --release -p coldtier-index --example keyword_timing -- CORPUS_DIRECTORY
```

One thread of an AMD EPYC, one segment in memory, the whole of `execute_query`: binding, tokenizing, top 10, and
decoding `path` and `text`. A query's time is its best of 5 passes; a cell is the mean over the queries, in
microseconds, as the range over 3 runs. Versions ran at the same time. The machine had 32 hardware threads and a load
average of 75 to 150, and every binary had a fast and a slow mode about 1.6 times apart, probably depending on the
sibling thread. Compare the low ends. Posting counts are deterministic. Nothing was timed on an idle machine, or
above 50,000 rows.

| Query | First version | Final | Final p99, best run |
|---|---|---|---|
| prose | 252-266 | 165-223 | 390 |
| code | 711-792 | 383-660 | 910 |
| prose, filter `django/db/**` | 273-357 | 162-265 | 272 |
| code, filter `django/db/**` | 548-696 | 414-648 | 702 |
| prose, 2,500 rows deleted | 690-937 | 193-303 | 427 |
| code, 2,500 rows deleted | 2,361-2,775 | 433-687 | 990 |
| prose, 2,500 rows deleted, first query after a write | 729-936 | 277-442 | 576 |
| code, 2,500 rows deleted, first query after a write | 2,403-2,898 | 686-1,133 | 1,304 |

## The same score in every layout

Floating-point addition is not associative, and MAXSCORE usually reorders terms by per-segment bounds.

| Option | Outcome |
|---|---|
| Fixed-point scores | Associative, but it rounds every term, and weights range up to 1e9. Not built |
| Prune in f32, then rescore the survivors in a fixed order | A second seek per term and result. Not built |
| One clause order, derived from live statistics, in every path | Chosen: no rescoring, and the property test compares layouts bit for bit |

Sums and products of BM25 scores and filters flatten to one weighted sum. `Max` merges the top k of its operands.
Anything else (`Attribute`, `Dist`, `Saturate`, `Decay`) scores every matching row.

Two failures of the property test were about rounding:

- A mixed `Sum` first moved its BM25 and filter operands to the end, and its top row then differed from the reference's,
  presumably through a tie broken in the last bit. A mixed `Sum` now adds in the written order, and the case passes.
- The test compared scores after rounding both to 11 digits, and two values one bit apart fell on either side of a
  boundary. It now allows a relative error of 1e-10, the width of those intervals. The comparison between layouts
  stays exact.

## Top k: term-at-a-time MAXSCORE in windows

Clauses are accumulated into an array of partial scores, rare terms first, and the k-th partial score is the
threshold. When the remaining weights cannot lift an unseen row to it, the remaining clauses are looked up only for
the rows that can still reach it. Windows of 65,536 rows bound the array at 512 KiB, and carry the threshold forward.
Document-at-a-time WAND was not built: it keeps 41 cursors sorted for each candidate.

Each step, by itself (low ends of one concurrent comparison):

| Step | Prose | Code |
|---|---|---|
| First version: one loop per posting, a bit set of scored rows, lookups from 0.8 of the threshold | 270 | 877 |
| Block-wise passes (filter, lengths, vectorized division, accumulation), a dense candidate scan, lookups from 0.6 | 245 | 487 |
| No filter pass unless under half of the rows match; a shorter path to a packed length | 165 | 421 |
| Clauses ordered by weight per posting instead of weight | 164 | 385 |

The last step matters for code, where a repeated `self` has a large weight and a long list: at a fraction of 0.5 it
cut scanned postings from 56,700 to 48,800.

When to switch from scanning to lookups, as the remaining weight over the threshold:

| Fraction | Prose: scanned, looked up | Code: scanned, looked up |
|---|---|---|
| 0 (exhaustive) | 53,895, 0 | 183,366, 0 |
| 0.4 | 21,698, 132 | 58,400, 351 |
| **0.6** | 14,903, 493 | 41,384, 1,085 |
| 0.8 | 11,293, 1,715 | 31,554, 3,964 |
| 1 (textbook) | 8,775, 4,830 | 25,555, 17,125 |

The textbook rule switches when nearly every scored row is still a candidate. The times from 0.4 to 0.8 were within
the noise, so 0.6 was chosen from the counts. The exhaustive scan took 272 and 865 microseconds in a single run.

**Tighter bounds did not help.** A term's bound is its weight. With the list's largest frequency and smallest length
from the skip table, scanned postings fell only to 14,760 and 40,316 (1% and 3%): a common term always has some short
row that repeats it. So the bounds were removed from the format, which saves 4 bytes a block and 2 a term.
Per-window bounds may save CPU time in segments of millions of rows; that is untested. They cannot save
reads, because exact live document frequencies need the whole list once a row is deleted.

**Wrong guess:** that decoding would dominate. The profile had 37% in the scoring passes, at about 50 instructions per
posting before the third step, and 5% in `decode_block`.

### Between scanning and lookups

Once the remaining weight is below the threshold, a scan first drops the postings of rows that cannot reach it. Variants took turns in one process, best of 6 passes:

| Microseconds | Prose | Code | Prose, 10 segments |
|---|--:|--:|--:|
| Before | 174 | 433 | 859 |
| A seek in two steps instead of a binary search; the rows below include it | 176 | 436 | 855 |
| **Dropping those postings** | 167 | 407 | 778 |
| Lookups start when a sample predicts 12 times fewer candidates than postings | 169 | 427 | 815 |
| Both | 161 | 404 | 775 |
| Scalar loads instead of the gather of lengths | 181 | 454 | 915 |

Only the third row is in the product. The seek and the sampled switch are in `experiments/keyword-lookups.patch`.
A first comparison ran all variants on one query in turn, and showed a false gain of 20% for the seek: the first variant paid the cache misses.

## Live document frequencies

A term's frequency is its posting count minus the postings of deleted rows. Storing corrections at write time would
need each deleted row's text, and a head that grows with it. So the query intersects.

| Option, with 2,500 random deletions | Prose | Code |
|---|---|---|
| Leapfrog between the cursor and the compressed bitmap | 729 | 2,403 |
| Test postings against a dense bit set; seek when deletions are 16 times fewer than postings | 277 | 686 |
| The same, with counts of lists of 1,024 or more postings cached until the deletions change | 193 | 433 |

The first row also has the first scoring loop, which accounts for about 90 and 330 of its difference.
With 20 deletions and nothing cached, the times are 182 and 461.

## Ties and rounds

Duplicate chunks tie, and a filter used as a score ties 50,000 rows. Reading all tied rows for their ids is
unbounded, so ties are resolved in two steps:

1. Within a segment, by the id's rank. That column (100 KB at 50,000 rows) is added to the first round.
2. Between segments, by id. These reads share the round of the result rows.

With rank fusion, the vector subquery ends only after the second round, too late to read the fused rows. So the
keyword subquery reads, in that round, the rows that can be in the result. A row on just one page must be among that
page's first `limit + offset`, which makes 10 rows for a page of 100. With two or more non-vector subqueries, whole
pages are read.

## What is left

- Later work on the scoring passes and on deletions is in [warm-queries.md](warm-queries.md).
- A query reads the whole length column, which is 12 MB at 10 million rows and 10 bits a row.
