# Overlays

## Problem

A developer's uncommitted files needed a branch, and a branch does not follow its source. Replaying 26 commits into ten branches of a 115 MB namespace wrote 1.56 GB,
and each branch was cached by its own owner.

## Design

An overlay is an ordinary namespace, which a query names beside its base. The two are sessions of one [query of many namespaces](union-queries.md). The overlay's session
returns its distinct values, and the base's units treat the rows with those values as deleted. Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| Where the relation is | In the overlay's head: a stored format, a base that is known only after a round, a request that is routed to the wrong node, and a second permission that the request does not show | In the query. The base is in the path, so the request reaches its cache and its replicas |
| Hiding | The filter `NotIn`: BM25 would count the hidden rows, and a vector search would plan for a filter | Further deletions, for which every operator is exact already |
| Deriving them | `without_rows`, as a write does: what a query derives from the base's own deletions would be cached in a value that ends with the query | `hide_rows`: counts come from the base's cache, less those of the hidden rows |
| What is cached | A masked segment for each overlay: 125 KB of live rows each at 1M rows, and invalid after each commit | The matching ordinals of each segment, including deleted ones. A commit costs only a lookup in its new segment |
| A deleted file | A filter in the query: with a token, its effect on scores would tell about rows that the token must not see | A boolean attribute |
| Cold rounds | Heads, the overlay's values, the base's rows with them, codes, rows: two more than the base alone | The base's own query runs during the two lookups, and its result is discarded |

A base and its overlay do not [share bounds](shared-bounds.md), whose further steps would each wait for the overlay's server. The limit of 10,000 values bounds a message that every query repeats. A larger difference is a branch.

## Measurements

`scripts/measure_unions.py overlays`, on the [same cluster](union-queries.md#measurements): a base of 1M rows with five saves a second, and 1,000 overlays of 1 to 40 files and one tombstone, with Zipf popularity.
Each query runs with and without an overlay, in alternating order. The first version, one run of 1,500 warm and 20 cold pairs:

| Mean ms | Base | With an overlay | Ratio |
|---|---|---|---|
| The mix | 4.79 | 6.10 | 1.27; of the medians 1.34, and of p99 1.08 |
| Vector; filtered | 3.88; 4.84 | 5.30; 6.09 | 1.37; 1.26 |
| Keyword; hybrid | 4.34; 6.99 | 6.27; 7.52 | 1.44; 1.08 |
| Cold | 437 | 462 | One further round in 1 of 20 |

The overlays stored 323.6 MB for 304.5 MB of vectors and text, before and after 61 commits to the base.

The added time is nearly constant, so the ratio is worse for a smaller or faster base: 1.4 at 250,000 rows on a loaded machine. A profile of all nodes had no function of this feature among its 50 largest.
What remains is probably the sequence of messages: the base cannot start before the overlay's values have arrived, and each phase waits for both servers. The next step is to cache the overlay's head on the base's
server, as a replica does, and to run the phases there during the head's check.
