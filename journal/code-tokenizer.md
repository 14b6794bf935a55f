# The second revision of the code tokenizer

## Problem

Token filters for `get_user` and `UserName` missed `get_user_name` and `getUserName`, because the operand's whole identifier was a required token.
`parseURLs` split into `parse`, `ur` and `ls`. `C++`, `C#` and `$user` had the tokens of `C` and `user`. A run of Katakana, Thai or Hangul was one token.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Stored tokens | A revision for each segment: BM25 statistics and answers would depend on the state of compaction | A revision in the schema. `code` keeps the stored one, since clients repeat their schema in every write |
| An identifier in `ContainsAllTokens` | Its parts anywhere in the row: `get_user` would match 1,268 Django chunks | Its parts, adjacent: 113 chunks. A row with the whole identifier matches from the index, and only the others are verified |
| | Index every run of parts: quadratic in the part count, and of no use to stored segments | |
| `URLs` | Emit both readings: the parts would no longer form one sequence | One reading. `As` and `Is` are words only after three capitals and before another part, which separates `URLAsText` from `APIsByName`. `IDIsSet` is read wrongly |
| Symbols | Replace `c` with `c++`: `user` would miss `$user` | Emit both |
| Scripts without spaces | Dictionaries: large, and their upgrades change stored tokens. Only bigrams: one character finds nothing | Characters and bigrams |

The rejected options were not built. `word_v4` stays UAX #29, for compatibility.

Sequences, and so token pairs, now consist of words and parts only. The filter change needs no new tokens, so it also serves the first revision.

A whole identifier does not imply adjacent parts: `filename` has the token of `fileName`. At first, token pairs and write conditions assumed that it did,
so `filename is the name of a file` matched `fileName` in a segment of 10 rows and not in one of 5,000. Every path now accepts either the adjacent parts,
or the whole identifier with its parts anywhere. Requiring adjacency would also be consistent, but would verify every match.

## Measurements

49,875 Django chunks without vectors, in one write; three nodes; caches dropped before each query.

| Cold query | Rounds | GETs | Bytes |
|---|---|---|---|
| Pasted code, mean of 40, first revision | 2 | 11.9 | 1,702,704 |
| The same, second revision | 2 | 11.9 | 1,716,310 |

The count of `get_user` took 5 ms warm through the Python SDK, against 3 ms for `get user` (one run, development build, busy machine).
PHP, where every variable has a `$`, gains more tokens than Python, and was not measured.

A first test expected `ユーザー` to rank a text of 12 characters that contains it above `ザ・ユー`. It does not: length normalization favors
a very short row with the same characters. With rows of equal length the bigrams decide, and filters are exact about them.
