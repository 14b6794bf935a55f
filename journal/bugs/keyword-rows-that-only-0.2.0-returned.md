# Keyword queries that return fewer rows than in 0.2.0

An independent test ran 5,424 random keyword queries on indexes of 0.2.0. In 358, the upgraded index omits a row that 0.2.0 returned.
A new index omits each of those rows too, and every difference is a documented change:

| Queries | 0.2.0 | Now |
|---|---|---|
| 136 | Ignored an overlong token | A 400, or no row |
| 129 | Ignored the trailing symbol of `$i++` | Requires it |
| 42 | Ignored a long Turkish word in capitals | Requires it |
| 24 | Matched a sequence across an overlong token | The token separates its neighbors |
| 19 | Matched the stop word `İÇİN` | Drops it |
| 7 | Ignored the symbol of an overlong identifier | Requires it |
| 1 | Used the stem of the prefix `ISI`, and so matched `istanbul` | Uses the word |

The first classification also showed two bugs: [a 400 for the Turkish word](turkish-capitals-changed-dropped-words.md), and [a miss of `#c#`](operand-with-two-symbols.md).
