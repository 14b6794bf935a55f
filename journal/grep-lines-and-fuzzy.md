# Matching lines and Fuzzy

## Problem

A `Regex` returned whole chunks, typically 8 times the bytes of the matching lines, and no positions. `Fuzzy` was a 400; BM25 ranked 58 of 200 misspelled symbols first.

## Lines

Lines are a `Highlight`, since the SDKs already pass its options through, and it runs in the fetch phase of any unit. It adds no read.

- The pattern runs on the whole string, as in the filter, and each match is assigned to its lines. Running it on each line would disagree with the filter about `^` and multi-line matches.
- The filter's automaton has no start positions, so the page's rows use `regex-automata`'s meta engine. That search cannot be cancelled, so a string is refused if its length times the states exceeds 2^30.
- A glob loses its outer wildcards, and its inner ones become lazy. Otherwise `*a*` would return every line.

## Fuzzy

| Option | Result |
|---|---|
| `triple_accel`, or Myers' algorithm in `bio` | Both compare bytes, and the distance counts characters. Both need the decompressed text. Not built |
| A regular expression with every edit written out | Its size is cubic in the length. Not built |
| **A Levenshtein NFA, built with `regex-automata`** | `3 * length` states. The lazy DFA, the automaton on compressed codes, dictionary scans, cancellation and divided scans all apply unchanged |

Candidates come from the trigram index. The operand is cut into `distance + 1` pieces, of which a match has one intact; that is why the protocol requires three characters for each.
Tests compare it with Sellers' dynamic program.

`fuzzy` is a second bit in the stored byte of `regex`. So the head, the descriptions of units and merge jobs all carry it, without a new record in each.

## Measurements

`scripts/measure_grep.py`: 8 nodes on one otherwise idle 32-core machine, the 80 ms store, one query at a time, three runs alternating with the dictionary variant.
Rows are chunks of Rust crates, repeated to reach 1M, with synthetic symbols and no vectors. Each cell has the range of the runs' medians, of 30 warm or 3 cold queries, in ms.

| Ten rows, unless counted | 50,000 warm | cold | 1M warm | slowest warm | cold |
|---|--:|--:|--:|--:|--:|
| `Regex`, an identifier | 1.5-3.1 | 251-258 | 17-38 | 69 | 549-556 |
| The same with lines | 1.6-2.8 | 250-256 | 18-34 | 50 | 550-561 |
| `fn \w+_mut\(` with lines | 2.7-4.1 | 251-260 | 33-53 | 84 | 565-624 |
| `Fuzzy` symbol, distance 1 | 1.5-2.3 | 255-428 | 5.5-7.3 | 41 | 353-471 |
| Distance 2 | 1.7-3.3 | 254-346 | 5.6-8.1 | 35 | 437-463 |
| Distance 2, counted | 2.2-3.1 | 261-266 | 9.2-16 | 84 | 293-313 |
| Distance 2 of a path, from its dictionary | 2.1-4.2 | 250-257 | 11-15 | 33 | 276-357 |
| Symbols from the dictionary, all three queries | 4.7-9.0 | 181-268 | 66-96 | 125 | 265-449 |

Short strings had only a dictionary, whose scan misses the warm limit of 50 ms at 1M distinct symbols. Giving a `fuzzy` attribute trigrams from 8 distinct bytes for each row
is 4 to 17 times faster warm. It costs a cold query one or two more rounds, when the first candidates fail. Repeated paths keep their dictionary.

Lines cost nothing measurable. At 1M rows the filter itself misses the limits in some runs: it reads 89 MB cold, with or without lines.
