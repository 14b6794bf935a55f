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
