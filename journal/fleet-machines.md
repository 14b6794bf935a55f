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
