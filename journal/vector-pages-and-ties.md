# Pages and ties of approximate vector search

## Problem

Page `p` was the end of a search for `(p + 1) * limit` rows. A deeper search finds rows that a shallower one missed, and each such row
shifts a row of an earlier page into a later one. With 20,000 clustered vectors and five pages of 10, a quarter of the queries repeated an id.
And beyond about 4,000 equal vectors, the candidate limit and the probe depth decided which of them were returned, instead of their ids.

## Pages

| Option | Cost |
|---|---|
| One fixed depth for all pages | The first page, which is nearly every query, pays for the deepest |
| Compute every earlier page and exclude its rows | Searches in proportion to the page number |
| **Stages of `limit`, `2 limit`, `4 limit`, ... rows; each appends the nearest rows that the sequence lacks** | Nothing for the first page. Later ones run a logarithmic number of searches in shared rounds, together under four times as deep |

A row that an early stage missed can be dropped, which keeps distances ascending across pages, or returned late. It is returned late:
paging to the end then lists every match, and a near row is more useful late than never. Each page is sorted in itself.

## Ties

| Version | Result |
|---|---|
| After 20 tied rows, probe 8 times deeper with bounds of 5 standard errors, until no more appear | Right, but Django has 173 equal chunks, and 1 of 200 code queries took two more rounds |
| Detect equal *estimates* before the rows are read, and widen all bounds to 3 standard errors | No further round, but one prose query with that group among its candidates read about 100 MB |
| **Widen the bounds only for repeated estimates** | That query reads 9 MB. The deeper probe remains for 512 equal vectors, or 32 tied distinct ones |

A smaller tie has the recall of any other neighbors. Equal vectors usually share a cluster and an estimate, and the rerank keeps all rows with
the estimate of a kept one.
