# The commit log is one swapped object

## Problem

A storage round trip costs 80 ms, and a cold query on 50,000 rows has 300 ms. Two rounds go to the
index and the rows, so finding the current state may take exactly one. A node can die after any
commit and the namespace can then sleep for weeks, so that bound must hold for every committed
state, not only after compaction.

## Options

Round trips and prices are derived from each protocol, at $0.0004 per 1,000 GETs and $0.005 per
1,000 PUTs or LISTs. Only the last option is in the product.

| Log | Rounds before the first index byte | Rounds per commit | Why not |
|---|--:|--:|---|
| Numbered create-if-absent entries, with checkpoints (Delta, SlateDB) | 2 to 3: LIST, then checkpoint and entries | 1 | A LIST per cold query costs 12.5 GETs, and replay grows with the history. Collecting old entries lets a paused writer create a used number again. |
| Numbered entries and a hint object | 2 or more: hint, then probes for later entries | 1, and a PUT for the hint | A 404 on the next number is no proof once entries are collected. |
| Immutable fragment, then a swapped manifest (wal3) | 2: manifest, then fragments | 2 | A file save takes 160 ms, and a 100-row namespace two rounds. |
| **One swapped head with the newest rows inline** | **1** | **1** | Each commit rewrites the head, and commits of one namespace are serial. |

The price of the head is write amplification: a 10-row save rewrites up to 512 KiB of tail and about
100 KB of roots, which is 7 ms at 90 MB/s beside 80 ms of latency. PUTs are priced by count, not by
size. Group commit removes the serial limit for concurrent writers. Google Cloud Storage allows one
write a second to one name, so this design needs S3 semantics.

## The tail is made of segments

The first idea was a list of rows in the head, scanned by a second, simple query path. That doubles
every filter operator and BM25, and makes a cold query tokenize 300 rows. Rebuilding one inline
segment at each commit has one path, but costs the whole tail for each save.

Chosen: each write builds a segment of its own, stored inline, and the commit merges inline segments
by size tier once there are more than four. A row therefore scores the same in the tail and in an
object by construction, and a flush is an ordinary compaction.

A first draft identified inline segments by their bytes. That loses rows: if a row is deleted and
written again during a compaction, the new segment can equal the old input and be replaced with
it. Every segment now has a random id.

## Build outside the commit, resolve inside

Building a batch inside the serial commit loop would cap a namespace at one core. So a write binds,
builds and uploads its upserts first, concurrently with others. Only the lookup of replaced rows is
serial. Two things make that possible:

- A conditional upsert is built whole. Rows that fail their condition are committed as deleted.
- The commit checks that the schema, incarnation and upload generation still fit the prepared
  segment, and otherwise has it prepared again.

A full tail first made writers wait for the flush. On paper that limits concurrent 200-row writes to
1 MiB per three round trips, about 1,600 rows/s. Instead the commit merges and uploads an overfull
tail itself, so the only backpressure is the count of segment objects.

## Three outcomes of a swap

Each swap appends a random id to the head, so the id at `base sequence + 1` says who won. One id per
swap, indexed by sequence, is smaller than one per write and gives a definite "rejected" as well.

While the base is still current after a timeout, the outcome is unknown, and waiting does not resolve
it. Sending the *same bytes* again does: either copy can only replace the same base, so exactly one
applies. An outcome stays unknown only if storage fails until the deadline, or 128 swaps pass first.

A repeated `Idempotency-Key` is answered from a receipt in the head, but still swaps. The receipt may
come from a swap that was never acknowledged, which the current owner need not have seen.

## Listing markers

A marker named only by the namespace has a race: the delete of an old incarnation can land after the
marker of the next one. A random suffix fixes that, but a retried creation then leaves a second
marker that no deletion removes. The suffix is the incarnation number, which has neither fault. A name
whose first write stored the marker and then failed stayed listed, which was at first accepted. The sweep
now scans the markers and gives such a name a tombstone, for one more GET per namespace and pass.

## The sweep reads every head

Skipping namespaces by modification time needs state that survives restarts, or it misses what a
long outage left. Reading each head once a day is 463 GETs a second for 40 million namespaces, or
0.023 per query at 20,000 queries a second, and has no state.

## Measured against a numbered log

`experiments/commit-log/compare.py` runs both protocols against the simulated store at 80 ms, alternately, with the
payload sizes of a 50,000-row namespace: 96 saves of 22 KB, 140 KB of roots, and a flush or checkpoint every 24 saves.
The log has its best form: keys descend, so one short LIST finds the checkpoint and the later entries, and they are
read in parallel. Neither side decodes its payload, and the machine was loaded.

| Protocol | Commit p50 / max | Written per commit | Cold open p50 / max | Requests | Dollars per million commits / opens |
|---|---|--:|---|--:|---|
| **Swapped head** | 90 / 123 ms | 415 KB | 88 / 108 ms | 1 | 5.00 / 0.40 |
| Numbered log | 83 / 94 ms | 28 KB | 176 / 222 ms | 13.5 | 5.00 / 10.00 |

The log writes a fifteenth of the bytes and commits 7 ms sooner. It costs every cold query a round trip and 25 times
the price, so no size would meet its round-trip budget. The head stays.
