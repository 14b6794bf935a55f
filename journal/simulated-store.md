# The simulated store

## Problem

Every figure of this project is measured against this store, so an error in it is an error in all of
them. It must be durable like S3, hold millions of objects, restart at once, keep the stated latency
with thousands of requests in flight, and not be the bottleneck. The aim was 30,000 small GETs a
second on 4 cores and several GB/s of ranged reads.

## Layout on disk

Only the last option was built; the others were rejected by reasoning, not by measurement.

| Option | Objection |
|---|---|
| One file per key, replaced by rename | Listing in key order needs a directory walk or an index that is rebuilt at start. Keys are not valid paths. Empty markers cost an inode each. |
| Append-only pack files | Heads of up to 1 MiB are rewritten by every commit, so packs need compaction. A sync of a shared file also waits for a concurrent bulk upload's dirty pages. |
| Files, plus an in-memory index with a journal | Start replays millions of records, and the journal needs its own checkpoint and torn-write code. |
| **Immutable files, plus a B-tree index (redb)** | Up to four syncs in sequence per PUT: file, directory, and two for the index. |

The syncs overlap the simulated 80 ms, and one thread commits all waiting changes in one transaction.
That thread also evaluates the conditions, which makes them atomic, and gives 409 a natural meaning:
the key was changed earlier in the same batch. Objects up to 1 KiB live in the index. A copy is a
hard link, and a completed multipart upload is a list of linked parts, so neither moves bytes.

redb's quick repair saves the allocator state with every commit. With 2,010,516 objects (an index of
856 MB), the store listened 18 ms after each of three SIGKILLs. Loading them ran at 22,000 PUTs of
64 bytes a second. A single PUT of 500 KB then took 3.7 ms at the median and 20 ms at p99.

SIGKILL is tested. Power loss is not: safety there rests on the order of the syncs.

## Protocol

The s3s crate was not used: closing a connection in place of a response, pacing a body and logging a
cancelled request all need control of the connection, and eleven operations are little code on
hyper. ETags use XXH3-128 in place of MD5. They still depend only on the content, so a protocol that
is exposed to a repeated ETag on S3 is exposed here too.

object_store and boto3 are tested in CI. LanceDB 0.42.1 was run once (create, search, delete, drop).
Wrong guess: that no client sends `x-amz-copy-source-if-match`. boto3's managed copy does.

## Throttling

A token bucket with a one-second burst admits twice the limit in the first second, and a cache loss
is decided in that second. The store keeps a sliding window of admission times instead, so no
interval of one second exceeds the limit.

## Latency

Deadlines are absolute, from the request's arrival, so timer error does not accumulate over chunks.
Measured at the client, with a load average of 67 on 32 cores:

| Request | Model | Minimum | p50 | p99 |
|---|---|---|---|---|
| GET of 4 KiB, 100 in flight | 80.0 ms | 80.3 | 83.3 | 92.9 |
| GET of 9 MB | 180.0 ms | 180.4 | 181.1 | 183.1 |
| PUT of 500 KB | 85.6 ms | 86.1 | 87.7 | 97.9 |
| GET with `tail`, 500 in flight | p50 80, p99 200 | 19.4 | 81.5 | 197.1 |

The store is never early. It is late by the 1 ms timer tick plus scheduling delay, which counts
against coldtier's figures.

## Ceiling, and where reads run

The store was pinned to 4 cores, which compilers also used (load average 50 to 90). The load
generator verifies every byte. Two variants ran alternately, three times each:

| Reads run on | 4 KiB GETs a second | CPU each | 1 MiB ranges, GB/s | CPU each |
|---|---|---|---|---|
| blocking threads (chosen) | 36,304; 37,263; 29,825 | 88; 91; 106 µs | 5.1; 4.4; 3.7 | 760; 870; 927 µs |
| network threads | 116,728; 95,973; 82,424 | 32; 39; 38 µs | 7.6; 7.7; 5.8 | 477; 507; 510 µs |

Six other runs of the chosen variant, in which the store got about half of its cores, gave only
14,890 to 19,343 GETs a second and 1.7 to 3.4 GB/s. Six runs with `brief` and 4,000 in flight gave
14,398 to 25,107 a second. So the aim is reached when the cores are mostly free, and it has not been
measured on an idle machine. With only compilers at idle priority beside it, and the generator on two
cores, three later runs gave 25,760 to 27,908.

The hand-off to a blocking thread is 60% of a small GET's CPU time, much more than the 10 µs that I
expected. It stays because the benchmark that matters reads a corpus larger than the page cache: on
a network thread, each miss would stop that thread's timers, and 4 threads would allow 4 disk reads
at a time. That case was not measured. The faster variant is
`experiments/simulated-store-inline-reads.patch`. If the store becomes the bottleneck, the next step
is to keep recent records and descriptors in memory and try `preadv2(RWF_NOWAIT)` on the network
thread first.

## Counting round trips from the log

`count_round_trips` is the longest chain of requests that do not overlap. On a busy machine the
requests of one round can fail to overlap, so the multi-process test adds 300 ms to each. That
provoked the node's hedging, and the test first failed with two GETs of one head. It now leaves out
a read that repeats one still in flight.

## Ports of local clusters

Each process that started a local cluster counted ports up from an offset derived from its process id, and tested each
with a bind. Nothing held a port between that test and the child's own bind. Two test processes with overlapping
offsets chose the same two ports, and both failed with "Address already in use". A cluster now holds a UDP socket with
the port's number for its whole life, which works as a lock across processes and also covers the time in which a killed
node is down. A bound TCP socket that does not listen would do the same, but only Linux lets the child bind beside it.

## The `s3` profile

The limits of 10 idle seconds and 100 requests, and the range of 25 to 95 MB/s, are users' reports. The round trip of 2 ms, three round trips of handshakes,
a uniform bandwidth and copies at that same bandwidth are assumptions; none was measured against S3.

The kernel completes a connect before the store sees it, so the handshakes delay the first request. Charging that request in full was the first design. It would have hidden
the gain of opening connections in advance, so the delay counts from the accept. Slow start is a fluid model, since the timer cannot pace single windows:
1 MB at 50 MB/s takes 29 ms on a new connection and 20 ms on a used one. The window does not shrink while a connection is idle, and no packet is lost.
