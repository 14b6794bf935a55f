# Pruning keyword queries in large namespaces

## Problem

A keyword query is linear in the rows, cold and warm. A namespace of 20M rows has about 20 segments, each a unit of its
own, and the whole mix may take 15 ms of CPU time, 80 MB and 192 GETs. BM25 must stay exact.

## Method

`examples/keyword_timing` runs 200 prose and 200 code queries on one thread, and prints a digest of all answers. The digests
were equal before and after each change. GETs and MB come from its model of the planner, without the head. *Linux* is 1M chunks of Linux 6.1,
ordered by hashed word counts in place of embeddings, with 64 dimensions. *Python* is 50,000 chunks of its standard library with real embeddings.
These runs used the earlier revision of the `code` tokenizer, which verifies rows for a few queries. The machine had a load average of 20 to 70, and
one binary varied by a factor of two, so counts decided wherever they could.

## Where a cold query's bytes go

| Corpus | Prose: needed MB, read MB, GETs | Code | Of that, lengths | Rows: MB, GETs of prose and code |
|---|---|---|--:|---|
| Python, 50,000 | 0.15, 0.25, 7.6 | 0.32, 1.12, 12.8 | under 0.06 | 0.12; 6.5, 4.3 |
| Synthetic, 50,000 | 0.14, 0.26, 7.6 | 0.39, 1.36, 12.9 | under 0.06 | 0.14; 8.4, 6.7 |
| Linux, 280,000 | 0.65, 0.71, 9.4 | 1.52, 2.00, 30.9 | 0.35 | 0.13; 8.5, 7.0 |
| Linux, 1M | 1.86, 1.91, 10.5 | 3.50, 3.85, 29.5 | 1.25 | 0.13 for prose; 8.8 |
| Synthetic, 1M | 1.85, 1.90, 9.3 | 4.77, 5.22, 34.3 | | 0.21; 9.9, 9.4 |
| Linux, 1M in 10 segments | 2.20, 3.03, 82 | 5.09, 10.1, 174 | | 0.08 for prose; 8.7 |

At 50,000 rows most bytes are gaps that the planner reads to save requests. From 280,000 rows, each term of each segment costs a GET.

### Not reading frequent terms: not built

With their document frequencies in the root, a query could leave out its most frequent terms, and verify in the row round
each row that they might lift into the result. `experiments/skipped-frequent-terms.patch` leaves out terms up to a fraction of the final threshold,
which a real query would not know. Cells are the terms and postings saved, and the mean and p99 of the row round's requests:

| Fraction | Python prose | Python code | Linux 1M prose | Linux 1M code | Synthetic 1M code |
|---|---|---|---|---|---|
| 0 | 7, 10 | 5, 9 | 9, 10 | 6, 10 | 10, 10 |
| 0.1 | 0.4, 18%; 9, 28 | 3.0, 36%; 6, 18 | 0.2, 11%; 12, 47 | 4.0, 51%; 9, 31 | 3.3, 41%; 27, 103 |
| 0.2 | 1.1, 46%; 18, 50 | 5.2, 54%; 9, 44 | 1.0, 41%; 45, 226 | 6.9, 69%; 17, 81 | 5.6, 57%; 100, 701 |
| 0.4 | 2.0, 71%; 62, 245 | 8.7, 72%; 27, 139 | 1.9, 68%; 415, 1,704 | 11, 83%; 77, 867 | 9.1, 74%; 965, 3,883 |

In one segment, only real code at 0.1 gains: one or two GETs and under 1 MB. Every other case adds more requests than it saves.
In 20 segments the savings multiply and the verified rows probably do not, so 0.2 might save a code query a fifth of its GETs and a third of its bytes.
But a live document frequency needs the whole list once one row is deleted, and every segment of a monorepo has deletions. So writes would first have to
read the rows that they delete, and record the counts of their frequent terms.

That would still leave about 500 GETs. Meeting 192 needs a dictionary that spans segments, or about five times fewer segments.

### Smaller lengths: not built

The lengths of Linux have 10 bits and an entropy of 6.3. With 7 bits, 1.8% of them would be exceptions, so about 0.3 MB of each million rows
could be saved (calculated). That is 16% of a prose query and 3% of the mix's budget, whose bytes keyword queries do not exceed, and it saves no GET.

## Warm queries

The earlier search added exact scores in windows of 65,536 rows, each of which started from the threshold of the earlier ones. It now has these parts:

| Part | By itself |
|---|---|
| Seeds, 16-bit bounds without lengths, and a switch to lookups by the count of candidates | Synthetic code at 1M: 2.9 to 2.7 ms, and **prose slower**, 1.0 to 1.3 ms |
| Counting candidates in a quarter of the window, selecting them with `vpcompressw`, and a seek without branches | Code 2.1 ms and prose 0.85 to 0.91 ms |
| Scoring a segment of up to 2,048 rows exactly when there is no threshold | 1,000 rows: 40 to 32 microseconds for prose, as before the seeds |
| A threshold that units share | See below |

| Microseconds, two alternating runs, best of 12 passes | Prose before | After | Code before | After |
|---|---|---|---|---|
| Synthetic, 50,000 | 101, 106 | 102, 100 | 217, 216 | 233, 221 |
| Linux, 1M | 618, 581 | 765, 570 | 1,571, 1,341 | 1,017, 1,008 |
| Synthetic, 1M | 1,017, 999 | 907, 845 | 2,877, 2,731 | 2,071, 2,101 |

Linux with real embeddings was not tuned on. All three versions ran at the same time, three times:

| Microseconds at 1M rows | Prose | Code |
|---|---|---|
| Before | 730, 724, 1,117 | 1,591, 2,246, 1,748 |
| After | 590, 856, 633 | 1,060, 1,485, 1,114 |
| After, with the portable selection in place of `vpcompressw` | 703, 700, 724 | 1,127, 1,113, 1,291 |

**Wrong guess:** that this would be five times faster. A synthetic code query at 1M rows has 4.0M postings, scans 0.72M, and looks up 11,000. That decodes
11,500 blocks, half of them for lookups, at about 190 ns each with all other work; the estimate had been 80. The profile is flat: unpacking 20%, adding 10%, prefix sums 7%.
Other costs of a lookup from 4 to 32 postings, and four times more seed postings, changed the scanned postings by at most 25% and the time by no more than the noise.

A remaining term is bounded by its whole weight, twice what it usually adds, so the scan cannot end much earlier. Bitmaps of frequent terms would make lookups
free, but they are larger than the lists below a density of about a third. As a cache they would take 60 to 125 bytes a row (calculated).

### The shared threshold

A unit that searches for its own ten best rows does more work than its share of the result needs, most of all if the query's topic is in another unit.

| Option | Verdict |
|---|---|
| A further task that returns the scores of seeds | A further exchange with every unit. Not built |
| Scores under each unit's own statistics, scaled to a bound | Too loose, since a rare term's weight differs between units. Not built |
| **The seeds' lengths and term frequencies, sent with the statistics** | The coordinator scores them exactly. At most 48 KB a unit, and about 700 bytes for code |

It applies to a ranking by one BM25 operand without a filter or `limit.per`. It also saves a storage round. Each unit used to read rows to order its
own ties, after which the rows of the result took another round:

| Linux in 10 units, after the head | Prose: rounds, row GETs | Code |
|---|---|---|
| Own thresholds | 2.98, 16.6 | 2.71, 16.8 |
| Shared threshold | 2.12, 9.1 | 2.17, 10.8 |
| **Each unit also reads the rows of its few hits while it ranks** | 2.00, 21.4 | 2.04, 11.9 |

The last 0.04 is probably the earlier tokenizer's verification: with the current one, the mean on 280,000 rows fell from 2.02 rounds to 2.00. In one simultaneous run at a load average of 50, the ten units took 3.2 and 8.8 ms with their own thresholds,
and 1.9 and 5.8 ms with the shared one.

## Scans and filters

| Change | Python, 50,000 rows | Linux, 1M rows |
|---|---|---|
| The automaton on compressed strings matches groups of similar length, with offsets as states | `\w+\s*=\s*\w+\(`: 19.7 to 10.9 ms. `\d{4}-\d{2}-\d{2}`: 14.9 to 10.9 | 428 to 374 ms |
| A dense block of postings enters a row set through bytes, and a run as a range | Language: 41 to 16 microseconds | 766 to 510 |

Each is one run. Scanning 1M rows on one thread takes 11 rounds of 32 MB. `LiveSegment::restrict_rows` gives a unit a range of rows by treating the others
as deleted, so every phase stays exact without knowing of the split. A scan reads only the span of its undecided rows, in one round up to 32 MB.

A directory filter at 1M rows reads 0.3 MB and takes 0.1 to 0.4 ms, and a listing of 1,000 files or rows takes 6 ms. Neither was changed.
Counting `the number of` verifies its candidates in 30 to 50 ms and reads 205 MB, since positions are not stored.
