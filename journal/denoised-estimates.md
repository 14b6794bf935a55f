# Denoised estimates for isotropic queries

**They were withdrawn,** since they [lowered the recall](bugs/denoised-estimates-miss-weak-topics.md). `experiments/denoised-estimates.patch` restores them.

## Problem

A vector that is unrelated to the rows reads all codes, and then thousands of rows: 451 MB in 4,600 GETs and 9 rounds at 1M rows. [Noise shaping](code-width.md) moves the error of a code into the directions in which rows have little variance.
Such a query has three quarters of its weight there, so the error of an estimate is about as large as the deviation of the distances.

## Design

A large column stores its principal axes: the fewest that span 80% of the variance, if they are at most a third of the dimensions. The figures below are from the axes of the withdrawn [short codes](short-codes.md). Outside them, a full code has about four times as much noise as signal (calculated), so a Wiener filter lowers the query's weight there.
That needs no further bytes, and only the blocks with a candidate are scored again (`vector/denoised_query.rs`).

The filter is wrong for a row that shares a rare topic with the query in those directions. So a candidate keeps its plain estimate, with a penalty of 1.9 standard errors, if that gives the nearer bound.
Once a neighbor is three standard errors nearer than its denoised estimate, the search continues with plain estimates. A greater search depth uses only those.

## Options

In process, one run each: 40 unrelated vectors on 3M synthetic rows in two units, which this harness serializes. With 400 neighbors, 0.01 of recall is noise.

| Variant | Recall@10 | MB | GETs | Rounds |
|---|--:|--:|--:|--:|
| Plain estimates | 0.980 | 1,137 | 11,536 | 14.8 |
| Denoised, with a bias of 1.3 standard errors and a penalty of 1.7 | 0.985 | 706 | 6,447 | 10.8 |
| **With 1.0 and 1.9** | 0.975 | 646 | 5,374 | 10.2 |
| Without a bias, for 16 queries | 0.963 | 581 | 4,083 | 9.5 |

At 1M rows, plain estimates within 1.2 or 0.8 standard errors instead of 1.7 gave a recall of 0.930 and 0.915 instead of 0.970, for 286 and 255 MB.

On 80,000 rows in `tests/principal_axes.rs`, an isotropic query reads 1,200 row blocks instead of 3,800. Topics outside the axes have a recall of 0.985 to 1.0, from the chance level upward, and had 0.985 to 1.0 before.

## What failed

- **The filtered estimate as it is.** A neighbor is one partly through the removed directions, so it is too far by one to two standard errors. The search then missed neighbors, and took that error for a rare topic.
- **Penalized estimates in the check of the errors.** They doubled the error factor, and one query took 532 rounds: each scan of the remaining clusters filled its capacity with rows that were then dropped as excessive, and scored 512.
  A further scan now uses the narrower bound. No test shows that loop: three attempts without the penalty ended in a scan of all rows instead, and 200 plain queries did not have it.
- **Short codes instead of full ones** would be more exact for an unrelated vector, at 40% of the bytes. But the query does not show whether it is a rare topic, of which they keep a quarter. Not built.

## What stands in the way

All full codes of 1M rows take 560 ms on a link of 200 MB/s, so such a query misses the cold limit whatever its rows cost. Columns without axes, and queries among nearly equal rows, are unchanged.
