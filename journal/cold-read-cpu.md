# The CPU time of a cache loss

## Problem

A node took 9 to 12 ms of CPU time for each query of the fleet after a cache loss, against a target of 5.

## Where it goes

`perf record -g` of three release nodes on the keyword mix, which then had the bytes and GETs that the whole mix should have: 2.06 MB and 8.5 requests a query.
The machine was idle and had 32 cores. The total was 8.3 ms with the profiler, and 7.1 and 7.5 ms in two runs without it.

| Part | ms a query | Grows with |
|---|--:|---|
| Tasks of storage connections, of which `recvfrom` 0.65 | 1.8 | Requests and bytes |
| Serving and forwarding the query | 1.1 | |
| Parking and waking threads | 0.9 | Requests |
| The query's plan | 0.9 | |
| Verifying pages and copying them to blocks, of which page faults 0.27 | 0.8 | Bytes |
| The S3 client; its signatures | 0.7; 0.3 | Requests |
| Disk cache writes | 0.5 | Bytes |
| Cache; scheduler | 0.3; 0.3 | Requests |
| Builds | 0.3 | |
| Decoding heads | 0.1 | |

So a GET costs about 0.4 ms and a megabyte 1 ms. That is far above the roofline of `read-path.md`, because a node at 67 queries a second is mostly idle: each response wakes a thread, and runs from cold caches.

## Changes

| Change | Gain |
|---|---|
| **Trims wait while the node is busy.** A fence or a copy schedules one, and it rewrites a whole namespace of up to 32 MiB to save 3% of its bytes | 6 of 14.3 ms in the first run after a restart, on a loaded machine. The next run, with nothing left to trim, took 7.5 |
| **The task of a request drives its connection,** instead of a task for each connection. A waker absorbs the wake-ups between the connection and its channels, each of which would otherwise wake another thread | About 0.9 ms. The two profiles had different machine loads, so this is the transport's time relative to the unchanged signing and scheduling: a third less of 2.8 ms |
| **A waiting load remembers its next chunk.** Each pass searched all tiers for every queued load, 100 times a second, under the lock that queries take to record a use | 0.56 of 9.9 ms were in that pass once the queue was long |
| A separate pool with buffers of 400 KiB for loads | None: 8.3 ms against 7.5 without, in single runs of which the first was profiled. Not kept |

## A second profile

One node with 2,667 namespaces from six sources, at `31cb561b`, for 30 s after a cache loss. It shared four busy cores with the store, so it read 1.5 MB in 9.8 requests for each query.

| Part | Microseconds a query | Limit, estimated |
|---|--:|--:|
| Plans and their rounds | 1,420 | 400 |
| `object_store`: building, signing and decoding GETs | 440 | 30 |
| Sending them, and receiving the responses | 740 | 300 |
| Verifying pages and copying them to blocks, of which page faults 250 | 640 | 350 |
| Disk cache writes | 340 | 200 |
| Reading and decoding heads | 320 | 60 |
| The scheduler and the loader | 300 | 30 |
| The benchmark's own requests for metrics, once a second; samples of the slots' loads | 135; 90 | 0 |
| Requests, fences, writes, builds and parked threads | 1,490 | 300 |
| Total | 5,910 | 1,700 |

| Change | Its part of that profile |
|---|---|
| GETs are built and signed directly, with a key for each second. A test compares the signatures with the library's | 440 microseconds, of which two hashes and the headers remain |
| The loads of the slots are updated in place | 90 |
| The latency baseline keeps its samples sorted | 30 |

These three were not timed alone; [query-cpu.md](query-cpu.md#results) has the whole. Not built: vectored disk writes (55), heads whose roots are not copied twice (100), and one checksum for the store and the disk (60).

## A third profile

Three release nodes of `a305253f` on the fleet after a cache loss, on a loaded machine: 8.4 ms for each query, against 6.5 to 7.2 on a quiet one. The disk cache was in memory.

| Part, by leaf function | Share | Grows with |
|---|--:|---|
| Kernel: disk cache writes; socket reads; socket writes; page faults; the rest | 7.5%; 5.8%; 3.3%; 3%; 8% | Bytes and requests |
| Copies and other parts of libc | 9.6% | Bytes |
| Checksums | 6.3% | Bytes |
| Allocator; containers and iterators | 5.5%; 8% | |
| Tokio and futures; HTTP | 7%; 5% | Requests |
| Search and index builds | About 13% | |
| Scheduler, cache and loader | About 3.5% | Requests |
| A scrape of the metrics, which checks the leases of 16,384 slots; the benchmark sends one a second | 1.5% | |

The target needs a quarter less, and no function has over 7%. Bytes cost about 30%, and half of them are loads, without which later queries miss their median of 15 ms. Nothing was changed for it.
