# Pages of restore points

## Problem

A [restore point](restore-points.md) takes about 100 bytes of the head with its objects. So the head kept only the oldest and newest 128, and 16 of overwrites.
One overwrite every 10 s makes 8,640 a day, and a namespace can commit about 500,000.

## Options

| Design | Verdict |
|---|---|
| A higher limit | Each save uploads all of them, and the bug stays |
| Pages that every read of the head loads, like the deletion object | Few changes, but a cold query reads, and each commit copies, up to 50 MB |
| Evicted points in the record of a later one | No further PUT, but a sweep would read whole records |
| Pages that every collection reads | A read of all pages every 150 s |
| **Pages whose objects cannot become garbage** | Chosen |

A commit that adds a point moves older ones to a page once there are 128, and as many as pages. By that rule 500,000 points leave about 1,000 pages and 1,000 points in the head; this was not run.
The points of one page expire within one interval, so the page expires with the last, and the erasure deadline moves by an hour at most.

The head forgets a segment only if pages alone use it. No commit can then replace it, so the collection of garbage needs no page.
The readers are the deletion of orphans and of segments that a branch returns, a selection, the listing, the backup and `verify`.

- A restore from a page lists its segments in the head again, for the versions of all pages. Its own page may expire before another one that uses them.
- A shared segment stays in the head, since the collector of its origin reads only heads.
- A purge that finds one of its points in a new page starts again, and so confirms its client again.
- A lost page stops the deletion of that namespace's orphans until it expires, so that `verify --repair` can still bring it back.

## Cost

One PUT and one round trip for every 128 destructive writes. A query of a paged point takes one more round, and its restore three.
With 599 points the head is below 32 KiB. The objects of an expired page are orphans, which the next sweep deletes unless a pin uses them.

Nothing bounds the retained bytes but the writes of a day: each destructive write keeps its record, and the segments that it has replaced.
The simulation's oracles do not read pages, so only the engine's tests cover them.
