# Rows and postings in format version 2

## Problem

A cold query on 50,000 rows should read 1.5 MB in 16 GETs (hybrid: 3 MB in 24). In version 1, each result row cost its block of
32 KiB, pasted code read 41 terms that were spread over a 4.2 MB text field, and a hybrid query read rows that it then discarded.

## Method

One process built a segment in both versions and ran 200 prose and 200 code queries on each. It rounded each round's ranges to
pages, and merged them at the planner's price of 100 KB a request. Figures are mean GETs / MB, with the root included.
`coldtier bench run cold` gave 16.4 / 0.68 and 19.2 / 1.87 for synthetic keyword queries, where this gave 16.7 / 0.69 and 19.6 / 1.96.
Times are from release builds on a busy machine, as the mean of each query's best pass; differences under 5% are noise.

## Each step's own gain

The change from the preceding step, at 50,000 rows. The first three Django rows used its text in the order of its clusters, with artificial vectors.

| Step | Django prose | Django code | Synthetic prose | Synthetic code | Root | Stored |
|---|---|---|---|---|--:|--:|
| Version 1, keyword query | 16.5 / 0.89 | 19.0 / 1.95 | 17.7 / 0.87 | 21.2 / 2.11 | 144 KB | 105.1 MB |
| Interpolated row offsets | +0.2 / -0.18 | +0.1 / -0.12 | +0.1 / -0.20 | +0.1 / -0.16 | +26 KB | 0 |
| Patched posting blocks | -0.3 / 0 | -1.0 / -0.04 | -0.1 / -0.01 | -0.7 / -0.03 | 0 | -0.44 MB |
| Id column beside the lengths | -1.0 / 0 | -1.0 / 0 | -1.0 / 0 | -0.9 / 0 | 0 | 0 |
| No id column for many tokens | 0 / -0.09 | 0 / -0.10 | 0 / -0.08 | 0 / -0.10 | 0 | 0 |
| Term blocks of half the size | +0.2 / -0.04 | +0.4 / -0.10 | 0 / -0.04 | +0.4 / -0.10 | +4 KB | 0 |
| Lengths before the terms | +0.3 / -0.02 | +0.1 / -0.01 | -0.1 / +0.04 | 0 / +0.01 | 0 | 0 |
| *Dropped:* two frequency tiers | -0.6 / +0.03 | -1.5 / +0.03 | -0.6 / +0.03 | -1.3 / +0.10 | +9 KB | +0.02 MB |

- On synthetic data, the row offsets also save a vector query 0.11 to 0.21 MB, and a hybrid one 0.25 to 0.41 MB.
- Skipping the rows that fusion discards saves a synthetic hybrid query 3.5 / 0.05 with prose and 2.5 / 0.05 with code.
- At 250,000 synthetic rows, omitting the id column saves 0.56 MB, and the smaller term blocks save code 0.30 MB for 0.6 GETs.
- Together the steps slow a warm keyword query by 3% to 9% (Django: from 106 to 112 microseconds, and from 239 to 245). Which step costs
  that was within the noise, and so was their build time, at 2.5 to 2.9 s on one thread.

The result, with the vector index's larger root included:

| Corpus | Keyword prose | Keyword code |
|---|---|---|
| Django | 15.7 / 0.60 | 17.4 / 1.62 |
| A second codebase, not tuned on | 15.4 / 0.62 | 16.7 / 1.60 |
| Synthetic | 16.6 / 0.61 | 20.0 / 1.78 |
| 250,000 real chunks, in file order | 16.8 / 1.27 | 26.7 / 3.27 |
| 250,000 synthetic rows | 19.5 / 1.21 | 33.5 / 3.40 |

## Rows

| Option | Root at 50,000 rows | Verdict |
|---|--:|---|
| An offset for each row | about 75 KB | *Calculated*: reads are whole pages anyway |
| Estimated offsets inside a 32 KiB block | 14 KB | Finding the exact start needs the block's header, or a marker search in every warm read. Not built |
| Elias-Fano offsets of small blocks | 44 KB | *Calculated*: needs a select index |
| **Errors from a piecewise linear function, for small blocks** | 37 KB | The block format is unchanged |

Only the two ends of a merged GET waste bytes, so about 12 ends compete with 1.6 bytes of root a block. That gives a block size which
grows with the square root of the segment: 2 rows at 50,000 and 9 at 1M. The offsets now stay in the root up to 2M rows instead of 250,000.

**The head did not get smaller.** These steps add 30 KB to it, each of which saves at least four times as much in later rounds.
Its memory did: a segment kept its root both encoded and decoded, over twice its size, while the head cache counted 1.25 times.
A commit now encodes each root again, which takes 70 microseconds at 50,000 rows.

## Postings

Rows are in cluster order, so a term's gaps are bursts of small values and a few jumps. Version 1 packs a block at the width of its largest.
A NumPy model sized Django's text field; GETs are those of a code query's index round.

| Coding of full blocks | MB | GETs | Gap patches in a code query |
|---|--:|--:|--:|
| Version 1 | 4.17 | 12.3 | 0 |
| **Patches with a byte for the index** | 3.66 | 10.8 | 15,800 |
| Patches with a bitmap | 3.57 | 10.5 | 48,500 |
| The same, and packed partial blocks | 3.46 | 10.2 | 48,500 |
| Exponential Golomb codes everywhere | 3.21 | 9.4 | no SIMD decoding |

The product also rounds a patch's value to a byte, which gives 3.82 MB. The skip entry's width byte had unused values, so a list
describes itself and the reader needs no version. Bitwise codes were not built: a code query has 183,000 postings, and about 2 ns each would double its time.

**Wrong guess:** a profile showed the bit packing library's scalar code at a quarter of a query, which looked like a missing feature flag.
The library selects that code whenever debug assertions are on.

## Frequency tiers

`experiments/frequency-tiers.patch` stores frequent terms together, selected by a bitmap of hash buckets in the root. It would bring real
code queries under 16 GETs (second codebase: from 16.0 / 1.71 to 14.3 / 1.77). But terms that are closer make the planner read more gaps, so it adds
bytes at every size: at 250,000 rows, 0.24 MB on real text and 0.36 MB on synthetic, for one GET. Bytes set the tail on real machines.

A query's terms are drawn in proportion to their postings, and so are the field's bytes. Hits are therefore about evenly spread in any
order of the terms, except over the keys of rare ones. A third tier gained nothing in the model.

## Ties

Ties go to the smaller id, so a keyword query read the column of id ranks, 2 bytes a row, in case it needed it. Now a query of `n`
tokens reads it only up to `4 MiB / n^2`, where `n` is at most a quarter of the field's mean length. Otherwise it reads the tied rows
with its results. Only near-duplicates tie on many tokens, and they share a cluster, so thousands take a few GETs. Ties that are spread over
more than 60 runs of 64 rows still take a fourth round. Coarse ranks of 2 to 4 bits were rejected on paper, because tied rows often have neighboring ids.

## Rank fusion

Keyword rows are read in the round of the vector candidates, before the vector page is known. A keyword row that this round does not
read anyway cannot be on the vector page. It then follows every better vector rank and every earlier such row, so with equal weights at most five
can be in the top 10. The fusion learns the candidates from the round's pending ranges, so the vector search needs no hook. A wrong
assumption, such as a vector page that is shorter than the keyword page, costs a round and never changes a result.

## Reading a small namespace whole

Version 1 read up to 8 MiB at once to save a round. On real machines, 3,770 rows then had a median of 442 ms, which is slower than three
small rounds. The limit is now 4 MB, which covers 1,000 rows of 768 `f32` dimensions. 3,770 rows read 0.5 MB instead of 7.4.

## Edited namespaces: the policy stays

After `cold --edits 200`, which ends in SIGKILL, the mix read 19.4 / 3.00 against 15.2 / 1.70 when settled. **Wrong guess:** that the
tail causes this. Two inspected heads had tails of 0.2 and 0.5 MB, beside 6,000 and 10,000 rows in small objects, much of them from branch switches.
The terms and codes of such an object are closer than a request's price, so a query reads most of its index.

| Tail limit | Mix | Rows merged in 4 namespaces |
|---|---|--:|
| 128 KiB | 21.7 / 3.89 | 51,000 |
| 256 KiB | 20.1 / 3.50 | 61,000 |
| **512 KiB** | 19.5 / 3.55 | 60,000 |

These are single runs, on 4 namespaces instead of the 6 above. A lower limit only when idle was calculated. It would save an edited namespace's first query 165 KB,
which is 2.6 MB/s on a node that has lost its cache. Rewriting the small object three times as often would cost 2 MB/s all day.

With a write per 20 queries at saturation, background merges took 23% of a node's CPU time. Their largest parts were the vector index's
kernels, inversion and string compression. Merging less often would add objects to every query, so nothing was changed.

## All of version 2

With the new vector index and the optional indexes, from single runs of
`coldtier bench run cold --nodes 1 --cold-only --classes vector,keyword,filtered,hybrid` on a busy machine. The node reported at most three rounds at 50,000 rows.

| Corpus | Mix | Keyword prose | Keyword code | Hybrid prose | Hybrid code |
|---|---|---|---|---|---|
| Second codebase | 14.5 / 1.29 | 15.5 / 0.59 | 16.2 / 1.69 | 22.9 / 1.70 | 20.4 / 2.21 |
| Synthetic, 50,000 rows | 15.5 / 1.30 | 17.2 / 0.61 | 20.6 / 1.71 | 23.0 / 1.84 | 23.5 / 2.45 |
| The same with `--edits 200` | 19.9 / 2.71 | 20.7 / 1.81 | 22.0 / 3.12 | 30.9 / 3.61 | 26.9 / 4.13 |
| Synthetic, 250,000 rows | 27.2 / 3.40 | 19.2 / 1.36 | 37.0 / 2.95 | 38.5 / 4.72 | 46.6 / 5.93 |

| Cost, at a load average of about 90 | Release 0.1.0 | Version 2 |
|---|---|---|
| Ingest of 3 x 50,000 rows, rows/s per core; the two builds ran side by side | 8,952; 7,709; 6,862 | 6,358; 5,444; 5,094 |
| Ingest of 500,000 rows with 12 threads, rows/s until settled; one run | 15,611 | 11,349 |
| Stored bytes after churn at 50,000 rows, synthetic; Django | 1.00; 1.04 | 1.10; 1.12 to 1.16 |

## What would close the gap

Ingest lost over a quarter of its rate. The vector kernels lead its profile, and writing postings has under 1% of it. A bulk load builds every index for
segments that it merges again seconds later. Omitting them there needs a mark that makes the last merge rebuild such a segment, and was not built.

Pasted code misses 16 GETs at 50,000 rows and 24 at 250,000. At 50,000 rows it needs about 0.3 MB, and the rest is gaps that the planner reads to save requests.
Only the price moves that: at 50 KB, Django's code queries take 24.5 / 1.09. Skipping the longest lists needs their live document frequencies, which only
the whole list gives once a row is deleted.
