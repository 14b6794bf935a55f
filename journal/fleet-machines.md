# The fleet on real machines, step by step

Six nodes, six stores and one load generator, each a virtual machine of 8 cores; 16,002 namespaces; 400 queries a second. Three sets of machines
were used, and their networks differed as much as the builds did. So compare rows only within a set.

## The floor

A plain HTTP client reads 1.5 MB in 17 GETs and three rounds, 40 times a second on each node's machine, while no node is running. Each cell covers 24 client processes.

| Set | p50 ms | p99 ms |
|---|---|---|
| A | 265 to 277 | 281 to 423; median 313 |
| B, after 45 minutes of use | 277 to 287 | 370 to 922; median 540 |
| C | 269 to 280 | 298 to 513; median 319 |
| C, after 35 minutes of use | | 314 to 610; median 367 |

One idle pair of set B took about 97 ms for 1 MB, 100 to 130 ms for four parallel reads of 1 MB, and 140 to 260 ms for ten. A fifth of the last kind took
over 330 ms on four of the six pairs. So a pair carries 80 to 170 MB/s, and a burst above about 3 MB loses a packet, which costs a 200 ms timeout.

## Runs

p99 in ms after a cache loss. No query failed and no checked answer was wrong.

| Set | Build | Seconds | First queries | Later queries | MB of a first query |
|---|---|--:|---|---|--:|
| A | `2fae0cf` | 60 | 1,233 | 924 | 4.2 |
| A | [Spare connections](storage-client.md) alone | 60 | 1,883 | 1,412 | 4.1 |
| B | `2fae0cf`, alternating with the next row | 60 | 1,613, 1,543, 2,064 | 1,062, 1,166, 1,282 | |
| B | [The new read path](read-path.md) on format version 1 (`e77d472`) | 60 | 788, 1,053, 1,010 | 537, 690, 648 | |
| B | Early version 2 (`570153f`) | 60 | 664 | 489 | 2.0 |
| B | Shorter and replicated codes (`7036c4d`), alternating with the next row | 25 | 562, 591, 616 | 458, 470, 468 | |
| B | The same with [stripes](striping.md) of 1 MiB | 25 | 543, 474, 531 | 375, 371, 355 | |
| C | `ab141a9`, three losses in a row | 60 | 735, 524, 565 | 429, 341, 367 | 1.4 |
| C | The same with Zipf exponent 0 | 60 | 464 | 404 | 1.3 |
| C | `437f0e3`, 30 minutes after the load | 60 | 480, 460, 470 | 327, 315, 304 | 1.4 |

On version 1, the read path alone gains a factor of 1.5 to 2, and lowers a query's node CPU from 28 to 31 ms to 11 to 12, and its requests from 12 to 8. The aim of 700 ms
there is missed, on a network whose floor for a third of those bytes was 540 ms. With stripes, set B reached its floor. Set C did not.

## Wrong guesses

| Guess | Test | First queries, p99 ms |
|---|---|---|
| New connections are limited by the receive window | An initial window of 2 MB | 1,138, against 1,217 without |
| Smaller windows prevent the bursts | A window of at most 128 KiB | 511, against 474 to 543; the p50 rose by 10 to 20 ms |
| Delayed ACKs slow the recovery from a loss | `quickack` on the route | 515, against 474 to 543 |

Two early measurements of the floor were discarded, because idle nodes may still have been loading segments beside them.

## What is left

- **Bytes of large namespaces.** 13% of the first queries go to 140,000 rows or more, and their second round can still exceed 3 MB.
- **The first loss was the slowest,** at every size, and the runs long after the load the fastest. The cause was not isolated. It is not compaction:
  the nodes wrote 1, 11 and 19 GB in the three losses. Those writes are probably the merges that small namespaces get 120 s after their last write, here the load's copy.
  They raised node CPU to 43 ms a query, so a run should start five minutes after the load.
- Set C shared its tunnel configuration with seven machines on which partitions were switched every few seconds. Any effect of that is unknown.
- **`throttled` nearly collapsed** at `ab141a9`: first queries had a p50 of 7.9 s, and of 8.7 s in the 15 s after the throttling ended. Reads of 16 MiB
  save requests, but asked this network for 2 GB/s. One machine, which has no such limit, did not show it. [A fix](read-path.md) ended the backlog.

## Where the tail comes from

Set D, commit `24c2d97`. Each row is two losses of 20 s, so its first queries are those of the busiest seconds.

| Variant | First queries, p99 ms | Later: p50; p99 ms | GB read |
|---|---|---|--:|
| Unchanged, three times; the very first loss had 527 | 438; 444, 437; 430, 438 | 12 to 18; 320 to 337 | 19 |
| Stores use CUBIC instead of BBR | 427, 428 | 11; 297, 311 | 19 |
| Stores retransmit after 20 ms instead of 200 | 456, 422 | 11; 304, 296 | 19 |
| A minimum window of 1 MiB instead of 4 | 590, 454 | 20; 415, 340 | 18 |
| Also a sixth of the growth for each bucket | 433, 408 | 13, 19; 300, 303 | 18 |
| Also a tolerated delay of 12 ms instead of 25 | 396, 365 | 92, 96; 279, 262 | 15 |
| At most 1 MiB of bulk reads for each bucket | 376, 367 | 176; 292, 263 | 11 |
| At most 1 MiB for the node | 364, 360 | 180; 257, 245 | 7 |

**Wrong guess:** that retransmission timeouts set the p99. Queueing does. A log of every GET showed that one slower than 150 ms had 5.3 MB of bulk reads and 2.3 MB of
foreground reads in flight from its bucket, against 1.6 and 0.5 MB for a typical one. Almost without loads, a GET under 30 KB still had a p99 of 99 ms, and one over 600 KB 177 ms.

So loads cost 70 ms, and even none would leave 360 ms on this network. Each gain also makes later queries slower, since fewer are warm.
`experiments/read-path/narrow-bucket-windows.patch` is close to the sixth row. It was rejected. On 24 nodes it gave 474 and 471 ms, against 470 and 450 without it.
A namespace with 750 queries a second also loaded more slowly: its cluster's later queries had a p99 of 1,233 and 1,204 ms instead of 840 and 1,023, though in a noisier run of a newer build.

Commit `05b7116` then gave 481, 497 and 610 ms on a fifth set, directly after loading; `ab141a9` had 735, 524 and 565 in that situation. No floor was measured on these last two sets.
The reports of `ab141a9` and `437f0e3` are in [results/](results/).
