# Regular expressions, globs and substrings

## Problem

A `regex` or `glob` attribute stored each distinct value as a dictionary key, and every pattern scanned all keys. On
50,000 Rust chunks (34 MB of text) that read 31.5 MB cold. Warm, `spawn_blocking` took 15 ms, `*spawn_blocking*` 57 ms and
`\w+\s*=\s*\w+\(` 580 ms, also for ten rows or behind a filter for one file.

Two corpora appear below. *Tuning* is those chunks, from crates in Cargo's registry, with random vectors. *Second* is 50,000 shorter
chunks of Rust crates and their Markdown (25 MB), with real embeddings. Random vectors scatter a file's chunks, which overstates requests.
Unless stated, times are a node's CPU time on a busy machine, with about 0.6 ms for HTTP and the thread handoff.

## Selecting candidates

`experiments/pattern-index/model.py` draws 200 identifiers and 200 two-word literals with 1 to 500 matches from the tuning corpus.
A query takes three rounds if its first 17 candidates hold ten matches, or all of them. The model ignores case.

| Index | Estimated MB | Lookups | Identifiers within 17 rows | Two words within 17 rows |
|---|--:|--:|--:|--:|
| Trigrams, all of the literal | 11.9 | 8.5; 11.6 | 84% | 76% |
| **Trigrams, 6 evenly spaced** | 11.9 | 6 | 79% | 64% |
| Trigrams, 4 evenly spaced | 11.9 | 4 | 63% | 41% |
| Trigrams, the 4 rarest | 11.9 | 4 | 78% | 66% |
| 4-grams, 4 evenly spaced | 19.2 | 4 | 88% | 79% |
| 2 trigrams, and 3 minimizers of 5-grams | 23.6 | 4.2; 4.7 | 72% | 76% |
| The words that contain each word of the literal | 2.4 | the whole dictionary | 91% | 35% |

- **The term dictionary** looked free, since full-text search has one. It is not sound: the tokenizer drops long tokens and stop words, and
  stems the rest. A separate word index knows no punctuation, and an infix needs all of it (2.4 MB, above the budget) or a further round. It was only modelled.
- **The rarest trigrams** would save two requests, but need frequencies in the root, which every cold query of any kind would read.
- **4-grams** are the way to close the remaining gap (see below), for 7 MB more, 6% of the namespace. They also need a prefix scan for a literal of three bytes.
- The model's exact word index failed for 9% of the identifiers only through case. So the keys keep case, in a fourth byte after the lowercase trigram, and
  the eight spellings of a case-insensitive trigram share a block. `(?i)s` also matches `ſ` and `(?i)k` the Kelvin sign, which would end most runs of known bytes;
  the index stores them as `s` and `k`.

## Verifying

A pattern without a literal must scan. In the rows the text lies between vectors, so a scan reads 100 MB in four rounds; phrases did that, in 650 to 720 ms.
A compressed copy of the attribute has 16 MB on the second corpus, and takes one round. It reuses the row format, so one reader serves both.

| Second corpus, text only, one thread | Version 1 | Version 2 |
|---|--:|--:|
| Bytes that `regex` adds | 25.0 MB | 28.6 MB |
| Root bytes that it adds | 37 KB | 12 KB |
| Build time that it adds, for each row | 2 to 3 µs | 18 to 27 µs |

A namespace without `regex` or `glob` pays nothing. Short strings such as paths keep their dictionary, which is exact in one round.

Decompressing and then running a DFA would be bound by one dependent load for each byte, about 5 cycles: ripgrep takes 86 ms for the assignment pattern. Instead a second lazy automaton
has a transition for each FSST code, and advances eight strings in lockstep. The gains of single changes, for a count on the tuning corpus:

| Change | `\w+\s*=\s*\w+\(` | `\b[0-9a-f]{40}\b` | `\d{4}-\d{2}-\d{2}` |
|---|--:|--:|--:|
| Dictionary scan | 579 ms | 116 | 29 |
| Automaton on codes | 37 | 60 | 38 |
| Chunks of 512 rows with prefetching, and for `\b` a first pass without assertions on non-ASCII rows | 31 | 32 | 34 |

The last column is a loss: the regex library finds the rare `-` with `memchr`, which the automaton cannot. The first column's 579 ms is the same optimization
going wrong (615 ms with it, 73 without). It stays on for dictionaries, where it makes other patterns four times faster.

## Stopping at the limit

The indexes give each operand a subset and a superset, and only rows between the bounds of the whole filter are verified, each operand on its own candidates.
An ordering or a score ranks the superset, verifies its first rows, and stops when no undecided row remains in the page.

| Step | Result for ten rows |
|---|---|
| First attempt: 17 whole rows behind trigrams, otherwise 48 | The results need no round of their own: three rounds |
| If that fails, verify everything | The assignment pattern took 31 ms, although 7% of the rows match: the first 48 ids are three files |
| Instead request the copy, and go on with growing attempts | 3 ms, in the same five rounds |
| Without a literal, request the copy at once if half of the rows are candidates | Three rounds and 300 ms instead of five and 450 ms, which had been slower than the dictionary scan |
| Count requests instead of rows when choosing between whole rows and the copy | ANN behind `spawn_blocking`: 4 rounds and 48 GETs to 3 and 38. No gain for orderings |
| Aggregates always use the copy | `(?i)deadlock`: 32 GETs to 18 |

A vector ranking verifies all candidates first, since pages of an approximate search must not depend on how far verification went. It takes 3 to 5 rounds.

## What misses its target

100 random identifiers with at most 500 matches in the second corpus, cold, ten rows with their text:

| | Mean | Median | p90 | Maximum | Target |
|---|--:|--:|--:|--:|--:|
| Rounds | 3.2 | 3 | 4 | 5 | 3 |
| GETs | 19.1 | 17 | 35 | 50 | 16 |
| MB | 1.65 | 0.77 | 2.3 | 16.7 | 2 |
| Milliseconds | 273 | 254 | 342 | 451 | 600 |

14 of them take more than three rounds. They are words such as `iteration` and `locked`, whose trigrams are all common.

Requesting the copy at once has a cost: a pattern without a literal that most rows match reads 16 MB, where a first attempt would have read about 2 MB. None of the three such patterns
that were measured matched often enough. The read bound of its test rose from 3% to 20% of the segment for this reason.

## Results

`scripts/time_code_search.py` on the tuning corpus, version 0.1.0 → 734a3b5, release builds in turn, the range of three runs on a busy machine. A scan checked every answer.

| Query | CPU ms | Rounds | MB | Cold ms |
|---|--:|--:|--:|--:|
| count, `spawn_blocking` | 8.1 to 12.0 → 0.7 to 1.0 | 2 → 3 | 31.5 → 8.2 | 228 to 326 → 269 to 289 |
| count, `(?i)deadlock` | 11.7 to 20.4 → 0.5 to 1.0 | 2 → 3 | 31.5 → 2.6 | 225 to 251 → 255 to 266 |
| count, `\w+\s*=\s*\w+\(` | 387.4 to 544.0 → 23.8 to 25.1 | 2 → 2 | 31.5 → 21.0 | 727 to 774 → 222 to 278 |
| count, `\d{4}-\d{2}-\d{2}` | 13.7 to 19.3 → 21.0 to 23.7 | 2 → 2 | 31.5 → 21.0 | 224 to 239 → 215 to 243 |
| count, glob `*spawn_blocking*` | 36.2 to 49.0 → 0.8 to 1.0 | 2 → 3 | 31.5 → 8.2 | 248 to 266 → 261 to 265 |
| count, regex in one file | 341.4 to 423.0 → 1.2 to 1.8 | 2 → 3 | 31.5 → 2.1 | 538 to 747 → 258 to 262 |
| top 10, `spawn_blocking` | 9.2 to 11.1 → 0.7 to 1.0 | 3 → 3 | 32.0 → 0.7 | 297 to 308 → 253 to 256 |
| top 10, `(?i)deadlock` | 11.5 to 20.4 → 0.7 to 0.8 | 3 → 3 | 32.0 → 0.8 | 304 to 317 → 253 to 254 |
| top 10, `\w+\s*=\s*\w+\(` | 316.1 to 334.3 → 1.8 to 2.5 | 3 → 3 | 32.0 → 21.2 | 621 to 873 → 281 to 297 |
| top 10, `\d{4}-\d{2}-\d{2}` | 13.8 to 22.3 → 10.9 to 17.5 | 3 → 3 | 32.0 → 21.2 | 292 to 320 → 288 to 319 |
| top 10, glob `*spawn_blocking*` | 35.8 to 45.8 → 0.7 to 1.0 | 3 → 3 | 32.0 → 0.7 | 322 to 348 → 250 to 254 |
| top 10, regex in one file | 312.1 to 562.1 → 1.1 to 1.7 | 3 → 3 | 32.0 → 1.6 | 667 to 870 → 263 to 280 |
| top 1,000, `\w+\s*=\s*\w+\(` | 318.3 to 543.6 → 28.7 to 46.8 | 3 → 3 | 127.6 → 52.5 | 755 to 1,070 → 447 to 596 |
| list files | 9.0 to 12.8 → 6.8 to 10.0 | 3 → 3 | 104.8 → 1.5 | 359 to 396 → 268 to 274 |

On an idle machine, one thread of ripgrep takes 3.4 to 3.7 ms for `spawn_blocking`, 6.1 to 6.8 for `(?i)deadlock`, 41 for the assignment and 6.5 to 7.5 for the date. So at 50,000 rows a selective
query is about 4 to 10 times faster, short of the aim of 10; over half of its time is HTTP and the thread handoff. The new build was not timed on an idle machine.

At 1M rows (20 distinct copies of the second corpus, 32 dimensions, c150462, one run) it is 16 to 37 times. A count without a literal misses both latency promises there:

| Query | CPU ms | round trips | GETs | MB | cold ms | ripgrep ms |
| --- | --: | --: | --: | --: | --: | --: |
| count, `spawn_blocking` | 3.0 | 3 | 84 | 7.4 | 295 | 47.6 |
| count, `(?i)deadlock` | 2.2 | 3 | 48 | 3.8 | 274 | 81.4 |
| count, `\d{4}-\d{2}-\d{2}` | 346.3 | 11 | 157 | 318.4 | 1,939 | 103.8 |
| top 10, `spawn_blocking` | 2.6 | 3 | 24 | 4.0 | 274 |  |
| top 10, `(?i)deadlock` | 2.1 | 3 | 25 | 4.2 | 273 |  |
| top 10, `\d{4}-\d{2}-\d{2}` | 3.8 | 4 | 517 | 17.4 | 467 |  |
