# Striping large segments

## Problem

A namespace lived in one throttle partition and one bucket.

1. **Requests.** The model of [cache-loss.md](cache-loss.md#fewer-requests-or-more-partitions) gave a throttled p99 of 2,192 ms, 1,046 ms with each
   16 MiB in another partition, and 360 ms if nodes also assumed throttling from the start.
2. **Bytes.** On real machines, one pair of a node and a store carries 80 to 170 MB/s, and drops packets when a round exceeds about 3 MB. Cold queries
   on 140,000 to 280,000 rows read 4 to 12 MB of codes in one round from one bucket, and set the fleet's p99.

The first wants long stripes and the second short ones.

## Design

A segment of 64 MiB or more is cut into stripes of 1 MiB, which go in turn to eight *member* objects; [format.md](../docs/format.md) has the keys.
The index, the caches and the head still see one object. The alternatives were rejected on paper:

| Question | Choice | Rejected |
|---|---|---|
| Objects | Eight members, so a deletion needs no length | An object for each stripe: 100 copies and deletions for 50,000 rows, and 20,000 for 10M |
| Bucket | The segment's bucket plus the member's index, so a copy is server-side for all members or for none | A hash of the member's key, which sends most bytes of every copy through a node |
| The stripe length | In the segment's name, which garbage records, listings and peer messages already carry. It leaves 64 random bits | A field of the root, which none of them has; a field of the name, which changes records of version 1 |
| Orphans | The sweep lists the eight member prefixes of each slot that has a permanent flag object. A purge always lists them | An object under the segment's key, written first and deleted last: a paused writer can complete a member after the sweep has deleted it. No flag: 9 times the LISTs for every store |

A third of the simulation's seeds write stripes, which gave it its first multipart uploads. Two of 4,000 found an older fault: if the response to a completion was lost
and the sweep then deleted the object, the write got a 500. It now gets a retryable error.

## Real machines: the fleet corpus on six buckets

Alternated runs of 25 s at `7036c4d`, three with stripes and two without. Single runs vary by about 60 ms.

| | No stripes | 1 MiB |
|---|---|---|
| First queries, p99 ms | 562, 591 | 543, 474, 531 |
| Those on 100,000 to 300,000 rows | 721, 698 | 648, 558, 579 |
| Later queries, p99 ms | 458, 470 | 375, 371, 355 |
| Later queries, p50 ms | 97, 105 | 16, 11, 20 |
| GETs of a first query | 14.0 | 14.8 |

The p50 of first queries rose by 9 ms. The largest gain was not the intended one: loads run about twice as fast, since they use every bucket's link and window.

## Throttling

Three nodes and one bucket on a shared machine with a load of 25 to 125, so counts are more reliable than times. Each cell has traffic seeds 0 to 2, with about 2,000 queries a run.
The corpus has the sizes and the rate of production density, but its namespaces are copies.

```sh
coldtier bench run cache-loss --corpus fleet --namespaces 200 --sources 8 --duration 10s --warmup 1s --method restart \
  --profile throttled --node-arg=--threads=4 --node-arg=--disk-cache-size=1GiB --node-arg=--stripe-size=1MiB
```

| | 200 namespaces: refused queries | 503s | First p50, ms | 20 namespaces: reads | Worse p99, s |
|---|---|---|---|---|---|
| *One GET for each stripe (`01f4260`)* | | | | | |
| No stripes | 262, 144, 322 | 1,883, 1,555, 1,724 | 443, 494, 379 | 1,463, 1,282, 1,452 | 2.5, 1.9, 1.9 |
| 16 MiB | 98, 88, 207 | 1,773, 1,576, 1,876 | 382, 684, 535 | 1,656, 1,622, 1,717 | 1.8, 2.0, 2.6 |
| 2 MiB | 552, 578, 723 | 2,539, 2,519, 2,514 | 1,324, 2,324, 1,366 | 3,326, 3,293, 3,380 | 4.9, 4.7, 6.1 |
| *Reads of members (`b7937a8`, dev profile, both rows at once)* | | | | | |
| No stripes | 214, 122, 330 | 1,715, 1,549, 1,726 | 590, 767, 463 | 1,771, 1,353, 1,631 | 3.5, 2.6, 4.3 |
| **1 MiB** | 335, 194, 202 | 1,941, 2,037, 2,023 | 1,095, 1,827, 1,180 | 2,594, 1,806, 2,008 | failed, 2.6, 3.3 |

In the failed run, 85 queries got a 429 from a node's queue for request threads, at a load above 100. A fourth seed gave 2.4 s without stripes and 2.5 s with them.

Short stripes first made throttling 2.5 times worse, because the remedy for throttling is long reads, and the stripes cut those up again. A member's stripes are
stored consecutively, so a throttled *unit* is now 16 MiB of one member: every eighth stripe. A throttled round likewise merges ranges within 4 MiB of a member,
and the loader leaves a throttled striped object to the units of its queries. A 503 of any member counts for the object. These four changes were measured only together.

**Wrong guess:** that more partitions would give 600 ms. The model had a few full partitions among idle ones. Here heads and small segments are refused too, a striped query
waits for the fullest of eight partitions, and nodes do not assume throttling before the first 503. Stripes of 16 MiB refuse 46% fewer queries, and leave the p99 where it was.
Only 370 to 470 of the 880 permitted reads a second succeed in any variant, so the next gain is in the scheduler.

## Other costs

On `brief` with one bucket and the same corpus:

| | No stripes | 2 MiB | 16 MiB |
|---|---|---|---|
| GETs of a first query | 13.4, 14.2, 14.3 | 13.6, 14.6, 14.5 | 13.2, 14.0, 14.2 |
| Store requests for each query, with loads | 7.7, 6.9, 7.4 | 7.9, 7.2, 7.2 | 8.1, 6.8, 7.1 |

An unthrottled load takes one GET for each stripe: 100 for 100 MiB, where a wide window needs 13 without stripes.

`bench run ingest --rows 150000 --namespaces 1 --nodes 1`, alternated twice: 2,428 and 2,526 rows/s for each core without stripes, and 2,416 and 2,452 with 1 MiB. Store writes for a million rows
rise from about 1,050 to 1,753. An upload buffers up to 5 MiB for each member. The flag adds one round trip to a striped upload or copy.

An outage of one bucket now fails the cold reads and the compactions of the large namespaces of up to eight buckets, and their purges.

## Decision

Stripes of 1 MiB are the default with several buckets: they shorten the fleet's cache loss, and under throttling they cost 12 to 46% more reads and double the median latency of first queries.
With one bucket they add no bandwidth, so they are off. `--stripe-size 16MiB` suits a store that throttles often.

## Review with branches, collection and erasure

Reading found no path that deletes a member in use or overlooks one. Three processes on three buckets, with stripes of 64 KiB, a grace period of 2 s and sweeps every 30 s, then ran 3,183 random
operations with 11 kills: 1,023 branches (with cycles), 366 copies, 380 purges, and writes and deletions. Draws that named an absent namespace are included. All 3,208 scans equaled a model.
After purges, no file of the store or the caches had any of 1,443 deleted vectors, while the same search found live ones. 100 s after all namespaces were deleted, no member or reference remained.

The members of these measurements shared one or two partitions of a bucket by mistake. [throttling.md](throttling.md) has the fix, and loads that read several stripes with each GET.
