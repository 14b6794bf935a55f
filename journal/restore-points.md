# Restore points

## Problem

One `delete_by_filter` removed 1,353 rows in a trial of the product. The previous version was a 410 at once, and no log had the write. Heads are
overwritten, and replaced objects lasted 150 s.

Constraints: a save stays at one round trip and about one PUT, an idle namespace costs nothing, the head stays small, and a key that can only write
cannot remove a restore point.

## Where the snapshot is

| Option | Cost | Result |
|---|---|---|
| A copy of every head | Twice the PUTs | Rejected |
| The earlier contents in the head, until a later swap moves them out | No wait, but a head of twice the size and one more swap | Rejected |
| A *record*, stored before the swap | One more round trip | Chosen for destructive writes, whose record must exist |
| A record, stored during the swap | No wait; a crash can leave an entry without its record | Chosen for periodic points. Listings check those, and `verify` skips them |
| A record, named by the next swap | A lone save would need a second swap | Rejected |

A periodic point has the snapshot *before* the first write of an interval. So the last state of a namespace that was idle for a month is kept when
the next write arrives, and nothing happens until then.

## How collection knows their objects

- One `Checkpoint` with a list of segments for each point, in the pages that branches use. Every collection would read pages, a lost page would start the
  scan of all heads, and 24 points repeat 24 nearly equal lists.
- Reading the records at each collection: up to 128 GETs every 150 s.
- **Chosen:** one entry in the head for each distinct object, with the range of versions that use it. Such an object is never in the garbage, so a paused
  collector cannot hold a list with an object that a restore makes live again. The traversal of branches counts these objects as used, with no further rule.

## The limit

Evicting old points would let 128 cheap deletions remove the one that matters. Refusing the write would break jobs that recreate a namespace all day.
So beyond 128 only periodic points are added. A head with 128 points is below 32 KiB (`no_series_of_writes_removes_a_restore_point`).

Since format version 5, [pages](restore-point-pages.md) replace the limit.

A purge must remove restore points, so it needs its own permission. A rule that asked for it only while points exist would race with a deletion.

## A large share

A rule of 10% alone makes each save of a tiny namespace destructive, at two round trips. So it also needs 100 rows, unless half of the rows are gone.
Upserts do not count, since a reindex is no mistake; periodic points cover them.

## Erasure

A point expires at the latest when its oldest deleted row reaches 5/8 of the erasure deadline, like a pin. The sweep rewrites segments earlier by the
retention, so this shortens no point while sweeps run. With the defaults the rewrite stays at 15 days.

## Measurements

`scripts/time_restore_points.py`, development build, one node, one run each. `cost` sends 24 intervals of 20 saves, which stands for one day of edits.
A save replaces the 10 rows of one file, chosen with Zipf exponent 1.3. The intervals last 3 s, so no idle merge runs between them.

| Rows | Restore points | PUTs a save | Stored | Live |
|---|---|---|---|---|
| 2,000 | 0 | 1.188 | 8.3 MB | 8.3 MB |
| 2,000 | 24 | 1.208 | 70.5 MB | 8.3 MB |
| 20,000 | 0 | 1.158 | 85.6 MB | 85.4 MB |
| 20,000 | 25 | 1.179 | 295.4 MB | 85.4 MB |

A point is one PUT, so 0.05 a save here. The runs differ by less, since their merges differ. The bytes are the larger cost: each rewrite of the base
segment leaves a copy for a day. A namespace that is edited in every hour of a day stores 3.5 to 8.5 times its size on that day, and an idle one nothing more.
A longer `--restore-point-interval` bounds the copies. Thinning out older periodic points would too, and is not built.

A restore of a deleted namespace, with empty caches on the `brief` profile, three runs each:

| Rows | CLI | Python |
|---|---|---|
| 1,000 | 0.294, 0.308, 0.308 s | 0.271, 0.263, 0.273 s |
| 200,000 | 0.397, 0.441, 0.341 s | 0.270, 0.290, 0.354 s |
| 1,200,000 | 0.304, 0.295, 0.290 s | 0.280, 0.281, 0.280 s |
| 1,200,000, live, after a deletion of 200,000 | 0.406, 0.407, 0.420 s | 0.391, 0.392, 0.393 s |

The last two rows are of a release build, with 2.8 GB of segments and a head of 1.1 MB.

It takes three round trips at any size: the head, the record with the marker, and the swap. Over a live namespace, the record of that adds one.

## Wrong guesses

- A restore of the current snapshot first made no restore point. It advances the time of the last write, so a repeat of `--as-of TIME` selected an older snapshot.
- Selecting "the newest point up to a version" looked friendlier. But a new vector index raises the version without a write, so that can skip the expected
  rows silently. A version must match exactly.
- Pins and copies were to become holders too. They must work while a cluster writes format version 3, which has no checkpoints, so nothing could be deleted.
