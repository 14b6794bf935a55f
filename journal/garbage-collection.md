# Stored bytes after churn

An idle namespace should store at most 1.15 times its live vectors and text, and a deleted one only
its tombstone, also if its owner died and nobody touches it again.

The ratios count the head, segments and listing marker in the simulated store, against f16 vectors of
768 dimensions plus text. Each edit replaces 3% of the rows. The command is
`cargo test -p coldtier --test processes -- --ignored --nocapture report_stored_ratios`.

## Small namespaces missed the target

Settling tolerates 8% of deleted rows, which suits a segment whose own overhead is 4%. At 100
synthetic rows that overhead is 9%. The tail also keeps up to four segments, each with its own
dictionaries, and the head keeps the receipts of the last writes until another swap drops them: up to
160 KiB with `Idempotency-Key`, beside 220 KB of data.

| Edits of 100 synthetic rows | 1 | 2 | 3 | 5 | 8 | 40 |
|---|---|---|---|---|---|---|
| Settling only | 1.131 | **1.171** | 1.091 | **1.169** | **1.170** | 1.137 |
| With the trim | 1.092 | 1.087 | 1.091 | 1.088 | 1.094 | 1.089 |

| Option | Cost |
|---|---|
| A lower deleted ratio inside the commit | A 7 ms rebuild on about every second save, against a median write target of 100 ms. Receipts stay. |
| A lower ratio when settling, 5 s after a write | A second PUT for nearly every save of a person who types. |
| **A trim after 120 s without writes** | One PUT, or two with a segment object, per working session. Chosen; the others were not built. |

The trim merges a namespace of up to 32 MiB into one segment if that saves 3% and 4 KiB, once its
receipts have expired. A namespace that was loaded by one write is never trimmed. The sweep picks up
the trims of a dead owner.

In dollars the trim barely pays: 17 KB take about a year to cost as much as one PUT. What it buys is
the bound, and a smaller head for every later cold query.

## Result

| Rows | Edit counts | Synthetic | Django |
|---|---|---|---|
| 100 | 0 to 1,000 (ten values) | 1.087 to 1.096 | 0.978 to 0.993 |
| 1,000 | 0, 1, 2, 3, 40 | 1.018 to 1.022 | 1.032 to 1.038 |
| 20,000 | 0, 2, 40 | 1.002 to 1.065 | 1.041 to 1.104 |
| 50,000 | 0, 2, 40 | 1.001 to 1.003 | 1.038 to 1.040 (49,875 rows) |

Above 32 MiB the worst case is the segment's overhead with 8% deleted: 1.041 / 0.92 = 1.13
(calculated). The Django rows are consecutive chunks. 100 unrelated chunks are 1.17 before any edit
([segment layout](segment-layout.md)), and 10 rows are 1.29; no collection can change that.

## What a dead owner leaves

One test staggers 40 namespaces through create, overwrite, delete and create again, 25 ms apart, kills
all nodes, and waits for a sweep. Segments were always collected. Listing markers were not: a write
stores its marker before its swap, so a crash in between left the name listed forever. The sweep now
checks the markers of every name that has an object in its slot.

A name whose very first write died has no such object, and at first stayed listed for ever.

| Option | Verdict |
|---|---|
| Store an object in the slot before the marker | A fourth round trip and a PUT for every first write |
| Store the marker after the swap | An existing namespace could be missing from the listing, which is worse |
| Every node scans all markers for the names that it owns | 12 million LISTs a day at 300 nodes and 40 million names (calculated) |
| **One node scans each of the 16 shards** | Chosen: a one-byte GET for each name and pass |

The scanning node does not own the names, but it needs no lease for the one swap that it makes, from
no head to a tombstone. Both mean "not found", and a first write that loses the race stores the marker of
the next incarnation. The simulation's recovery check no longer exempts these names.

Parts of an incomplete multipart upload are invisible to a listing, and are left to a lifecycle rule
of the bucket.

## A late swap that the owner never reads

Seed 82065 was the one failure of 100,000 at `05b7116`. A former owner's unacknowledged swap landed 85 ms after the new owner had read the head, and replaced a segment.
No further write came. Each sweep saw the garbage in the stored head and resumed maintenance, but that used the cached head, which the lease kept valid and which had no garbage.
So the segment stayed until the next write or the head's eviction. No answer was wrong.

A sweep that finds work now reads the head into the cache if the cached one is older. Maintenance would have sent that read anyway for an uncached head.
`sweep_collects_the_garbage_of_a_swap_that_the_owner_has_not_seen` fails without this.
