# Backup, promotion and verification

## Problem

Two copies of a bucket during writes left 16 and 10 of 20 namespaces unreadable: heads arrived without their segments. The replication of a store has
the same fault. An export of 40M namespaces takes 125 process-days.

The options below were compared by their request counts and by the races that they permit. Only the chosen ones were built.

Later entries replace the [choice of heads by their time and the links](backup-clock.md), and the [id of the primary store](backup-source.md).

## Who copies

A separate process would have to list the store to find changes, and all bytes would pass through it. Owners know each change and have its head in memory.
The destination is a flag of the nodes, not an argument of `coldtier backup`: purges must reach it at any time, and an API key must not be able to send
the data elsewhere. A backup on demand is the same mechanism with a long interval.

## Finding changes after a failure

| Option | Cost |
|---|---|
| An intent record before each first write | A round trip and a PUT for many saves |
| A journal behind the writes | Its last second is lost with the node, so a listing is still needed |
| **A queue in memory, and a listing of each received slot** | One LIST per 1,000 keys of the moved slots; no request for an unchanged namespace |

Listings and watermarks use the primary store's clock, which a node reads by a PUT and a LIST. The nodes' clocks would need a margin of minutes.
A page of a listing continues into the next slots of its bucket, so a first pass over a small store takes 256 requests for each bucket instead of 16,384.
At first only a store of one bucket did that, and `verify` took 45 s with two: 16,384 listings of 80 ms, 32 at a time.

## Branches

Copying a branch's shared objects under its own name makes each copy independent, but 10,000 branches of 1 GB become 10 TB. With shared objects, two heads
in the backup can be of different ages:

1. *The source is newer than the branch.* It has dropped an object and its checkpoint, which the branch's copy needs. So the backup deletes a shared
   object, and the primary removes a checkpoint, only after the least watermark has passed that decision.
2. *The branch is newer than the source*, whose copy lacks the checkpoint. Copying sources first fails on cycles, and a head does not name the branches between it
   and the origin. So a *link* precedes such a head, and a promotion turns the links of the last seconds into checkpoints.

Making the primary keep its garbage until the backup has advanced is simpler, but an outage of the backup would then stop erasure in the primary.

## Promotion

Rewriting 40M heads does not fit two minutes. A copied head has a mark instead, and every node that reads it advances its counters by the same function.
A new name starts at the store's version floor. The former cluster holds a lease of 15 s on the backup, and replaces no head without the mark.

## A damaged primary

The backup accepts only a [descendant](backup-ancestry.md) of its copy, and never writes for a primary store whose id has changed. A restore over a damaged head copies the objects
first and swaps once. Deleting and then restoring would send a tombstone to the backup.

`verify` first compared only sequences. The test of a rolled-back bucket showed that maintenance soon reaches the same sequence, so it compares ancestries.

## Found by the simulation

The first copy of a recreated namespace stored its pending marker before any head. After a promotion in between, a marker of a later incarnation meant a lost
head, and queries got a 500. A tombstone now precedes such a marker.

A client also restores from the backup, in place and under other names, during merges, collection, branches and purges. Rollbacks of the store are not simulated; the engine's tests cover them.

## Measurements

`scripts/measure_recovery.py`: 100,000 namespaces of 4 rows and 6 of 10,000, three nodes, two simulated stores, development build, on a machine with a
load of 60 to 280 from other work.

**First copy** (`load`, `instant` profile, two runs): complete 9 and 13 s after the end of a load of 160 and 214 s.

**Faults and promotion** (`run --faults --destroy --seconds 150 --query-rate 600`, `brief`, one run). A node was killed or paused for 10 s of every 40, under
200 writes a second. The nodes were overloaded: 13% of the queries got a 429 or reached a stopped node, so this run has no p99.

| | Result | Target |
|---|---|---|
| Lag | median 14.7 s, maximum 32.2 s | 60 s |
| From the loss of the primary store to a served write and query | 22.6 s | 120 s |
| Reported time, before the loss | 12.3 s | |
| Of 100,000 namespaces and 30,349 acknowledged writes: unreadable, partial, missing from before that time, repeated version | 0, 0, 0, 0 | 0 |
| Lost writes from after that time | 789 | |

**Warm p99** (`run --seconds 40 --query-rate 100 --write-rate 50`, no faults, alternating, 3,957 queries a run). The nodes, both stores and the clients shared three cores.

| Lease check | Without a backup | With one |
|---|---|---|
| All 16,384 slots at once, every second | 20.9, 11.5, 11.5 ms | 25.4, 15.0, 13.6 ms |
| Yields after each 64 slots | 10.3, 9.2, 9.5 ms | 9.9, 17.6, 8.0 ms |

Those runs vary more than the target, a rise below 20%, so they establish neither that nor the gain of the yield.

A quiet machine of 32 cores decides it (`run --threads 4 --seconds 40 --query-rate 300 --write-rate 200`, release build with `lto = "off"`, which slows both sides, 100,000 namespaces, no faults,
alternating, 11,996 queries and about 10,800 writes a run, no failed query):

| | Without a backup | With one |
|---|---|---|
| Warm p99 | 3.7, 3.8, 4.4 ms | 3.7, 3.7, 4.6 ms |
| Warm p99.9 | 5.0, 5.0, 5.6 ms | 4.9, 5.1, 5.9 ms |
| Greatest lag | | 16.3, 16.1, 16.1 s |

The largest rise within a pair is 5%. The cores were mostly idle, and the written namespaces have 4 rows, so this does not show the cost of large copies on a busy node.
