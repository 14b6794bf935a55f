# The recall audit

## Problem

No rule that skips codes is right for every data set, so a namespace needs a way to notice a low recall and to correct it.

## Design

After a query that read no storage, or [one of several namespaces or of a restore point](bugs/wrong-36-audit-skips-paths-and-clones-lose-depth.md), a node may repeat one of its `ANN` subqueries twice: at the namespace's depth and as a full scan.
Both run at low priority and fail instead of reading storage. One audit runs at a time, and the next waits 250 ms or 100 times its duration.

Two cumulative sums decide. The shortfall below 0.93 raises the depth by a factor of 4 when it reaches 2: after 7 audits at a recall of 0.6, or 67 at 0.9.
A deepened namespace is also searched one level lower, and returns to that level when its surplus above 0.96 reaches 8.

The level is in the head, and its commit raises `snapshot_version`. So all nodes give the same result for one version.

## Options

These were not measured.

| Question | Chosen | Rejected |
|---|---|---|
| The sample | Live queries, with their filters | Stored rows as queries, which are the easiest class |
| The budget | A share of the node's time | A share of the queries, whose cost grows with the namespace |
| The test | Cumulative sums, which react sooner to a larger shortfall | The mean of a fixed window |
| The query's own result | Searched again | Reusing the response, which fusion and paging have changed |

## Limits

A namespace that is never cached is never audited. The mean is over all of a namespace's queries, so a rare class with a low recall does not raise the depth.
