# Token sequences of common words

## Problem

The index has no positions, so `ContainsTokenSequence` verified every row that has all its tokens. Counting `pub fn` in 50,000 Rust chunks read
105 MB in six rounds, 650 ms. At 1M synthetic rows a common pair took 365 ms warm, and 11 rounds and 1.9 s cold. Stopping at the
limit ([pattern-search.md](pattern-search.md)) helps neither a count, nor a vector ranking, nor a rare phrase of common words such as `is not a`.

## Options

| Option | Stored bytes | Result |
|---|--:|---|
| Positions | about 4% of a namespace (estimated: 105 tokens of 7 bits a row) | Exact. Every namespace would pay for an operator that few queries use |
| Four bits of the next token's hash for each occurrence | about 2% (estimated) | Excludes most false candidates, but a frequent phrase still reads its rows |
| **Pairs of the 128 most common tokens** | 0.77 MB, 0.7% (measured) | Exact for one pair. Any other sequence has few candidates, because one of its terms is rare |

The pairs are ordinary terms of the text field, so they need no new reader. A sample of 512 rows chooses the tokens, and the root lists them (1.2 KB with the block index).
The build time did not change measurably: 520 and 523 ms for 50,000 rows.

## Results

Counts on 50,000 Rust chunks with random vectors and without a pattern index, in a development build on a busy machine. A count cannot stop early, so this is the pairs' own gain,
except that the smaller row blocks of version 2 also fit more candidates into a round.

| Sequence | CPU ms | Rounds | MB | Cold ms |
|---|--:|--:|--:|--:|
| `pub fn` | 30 → 0.6 | 6 → 2 | 105 → 0.2 | 649 → 174 |
| `self self` | 76 → 0.6 | 6 → 2 | 105 → 0.2 | 716 → 168 |
| `is not a` | 15 → 1.2 | 5 → 3 | 101 → 41 | 554 → 340 |
| `let mut buf` | 5.5 → 3.5 | 4 → 3 | 90 → 81 | 413 → 475 |

The last two read a few hundred or thousand scattered rows, and nearly all their bytes are gaps that the planner merges.

A score ranking used to verify up to 5,120 candidates in one round. It now tries 48 first, so a sequence of uncommon tokens that few candidates have takes a
fourth round, and reads a fraction of the rows.

With stemming, verification tokenized and stemmed the whole text. For English it now searches for the stem without its last two bytes, which the stemmer
leaves unchanged. That was tested against full tokenization, but not timed.
