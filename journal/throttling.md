# Throttling: when to trade bytes for requests

This follows [read-path.md](read-path.md#throttling) and [striping.md](striping.md#throttling).

## Problem

On 30 machines with links of about 150 MB/s, the scaled corpus on `throttled` had a p99 of 521 ms for first queries and 2,102 ms for later ones over 15 s,
against about 310 and 265 on `brief`. The store served only 17% of its limit. At production density on three local nodes, the p99 was 1.7 to 1.9 s, against 1.2 to 1.5 s for `2fae0cf`.

A review found three faults:

1. **Stripes did not spread over partitions.** Consecutive members differed in the *second* character of their keys, and the test checked that one. A store with 16 ranges
   kept all eight in one or two. So the throttling figures of `striping.md` with one bucket show the costs of stripes without their gain. Members are now 31 prefixes apart.
2. **A load took a GET for each stripe**, about 100 a segment. It now reads 4 MiB of a member at once: 24 GETs for 90 MiB.
3. **One 503 made every reused segment be read whole in the foreground** for 3 s. The demand exceeds the limit only near the end of the first second,
   so a wait of 200 ms was replaced by 270 MB for each node.

## The model

`cargo bench -p coldtier-storage --bench cache_loss -- --restart --striped machines --seeds=2 --seconds=8` has 16 nodes of 180 MB/s and four buckets. It reproduces the third fault.
The p99 of first queries, most of which read only a head, is between 400 and 550 ms in every row.

| Long reads start | Only with bandwidth | Queries to segments: p90, p99 ms | GETs, of which 503s |
|---|---|---|---|
| At the first 503, with a GET for each stripe of a load | No | 1,327, 2,742 | 10,008, 298 |
| At the first 503 | No | 1,293, 2,568 | 9,147, 264 |
| At the first 503 | Yes | 336, 1,415 | 12,032, 557 |
| After 400 ms of 503s for one request | No | 1,250, 3,462 | 11,682, 1,108 |
| The same (`9792cf1`) | Yes | 330, 1,020 | 15,227, 1,923 |
| After 24 503s in a partition | Yes | 292, 1,128 | 14,515, 1,456 |
| **The same** | **Yes, against the partition's queue** | 297, 1,226 | 12,600, 924 |
| After 2 s of 503s, which is almost never | Yes | 373, 973 | 15,715, 2,161 |

The node takes its bandwidth from the bytes that it received while a read was late, and assumes no limit without a late read.
**Wrong guess:** that a later start alone would do. Some partition always reaches the threshold, and it holds a member of half of the segments.

On the real machines, the design of `9792cf1` gave 335 ms for first queries and 532 ms for later ones. That build also had other changes.

It failed on a shared local machine, where a stalled process makes reads late and the estimate too low. Production density then stayed with short reads and refused 5 to 27 queries in each of three runs.
So the time of the long reads is now compared with the partition's queue, and none was refused. The final threshold is 20 503s within about 10 s, so that a partition that throttles in every burst
is saturated at once. That made no difference by itself in the fleet run below.

The comparison omits the bytes of loads in flight. In the test with a link of 100 MB/s, a partition window at its minimum gave a round 915 ms, probably for that reason.

## Production density stays slower than `2fae0cf`

`production-20 --seeds=4`, with nodes of 1,250 MB/s. `experiments/throttled-partitions/switches.patch` has the variants, for `a77d152`.
"Wide" means windows of at least 16 requests for a partition and 256 for the bucket, 1 GiB in flight, a backoff of 10 ms, and one round for a whole segment.

| Variant | First queries, p99 ms | All queries, p99 ms | 503s |
|---|--:|--:|--:|
| Long reads from the first 503 | 1,906 | 1,717 | 554 |
| **After 24** | 1,927 | 1,698 | 625 |
| Wide | 1,857 | 1,640 | 1,182 |
| Wide, with units of 8 MiB | 2,271 | 2,060 | 1,692 |
| One 503 counts for the whole bucket | 1,837 | 1,692 | 473 |
| The same, wide | 1,767 | 1,475 | 671 |
| Stripes, long reads from the first 503 | 1,704 | 1,405 | 710 |

Real processes agree: in three alternated restarts on a shared machine, the worse p99 was 1,957, 1,997 and 1,912 ms, against 2,020, 2,044 and 2,153 ms for `9f956fd`.

A trace shows why no reaction reaches 600 ms. A partition admits 55 reads a second, and a popular namespace uses them within 100 ms of its head. The first 503 arrives after that,
and the partition then refuses everything for 800 ms, heads included. Two or three rounds follow.

`2fae0cf` avoided part of this by loading a segment at its second query and making queries wait for the load. That choice precedes the first 503, so it applies to every profile,
and cost a factor of 2 to 4 on real links. It was rejected on paper, also for idle nodes alone: 200 namespaces make a node busy, so it would serve only the run with 20.
Closing the gap needs the store's limit and the link's bandwidth before the loss, as options or from earlier events.

Stripes stay off with one bucket. They gain 10 to 20% here and halve the p99 of first queries on `scaled-3-throttled` (1,051 to 551 ms), but `fleet-throttled` refuses 764 queries with them and 636 without.

## Refusals

A queued request used to be refused whenever a backlog formed, even after seconds, and the overload test had been relaxed to 5 s for that. One that is still queued after 0.9 s is now served.
The test again bounds every refusal at 1 s. Answered queries use 89 to 99% of a single partition's limit there, with a median of 1.1 to 2.1 s and at most 11.4 s.

## Above the limit

`bench run cache-loss --corpus fleet --sources 8 --method restart --profile throttled --duration 30s --write-ratio 0` on three nodes with disk caches of 1.4 GiB.
The machine was shared, and each row is one run of 6,130 queries.

| Variant | Refused | First queries: p50 ms, GETs | Share of the limit served |
|---|--:|---|--:|
| `9f956fd` | 438 | 576, 9.7 | 71% |
| A queued query counts as 8 GETs | 385 | 552, 10.0 | 73% |
| **As 4** | 300 | 685, 10.2 | 74% |
| **The same**, in the final build | 391 | 602, 9.7 | 72% |
| The same without the bandwidth estimate | 370 | 662, 9.8 | 72% |
| As 4, and segments without stripes also use the grid of 4 MiB | 728 | 1,143, 12.0 | 74% |

**Wrong guess:** that the grid could replace the throttled request cost. The share still misses 80%. Even without refusals, the demand would be about 78% of the limit, so they come from uneven and bursty partitions.

With one partition, the store served 96% of its limit over 20 s, and no node logged a lease failure. The most popular namespace got the most refusals, since they kept it from loading.
Exempting the unit reads of resident segments raised the answered queries from 729 to 1,026 of 4,058. With 16 partitions it changed nothing.

## Hard cases

One run each of `bench run cache-loss` on three nodes of a shared machine, at `9792cf1` or soon after. No query failed.

| Case | Seconds | First queries, p99 ms | Later queries: p50, p99, slowest ms |
|---|--:|--:|---|
| One namespace of 1M rows at 50 queries a second | 30 | 398 | 15, 272, 398 |
| One of 50,000 rows at 1,400 a second | 15 | 409 | 4, 274, 430 |
| A fleet of 1,500 namespaces on three buckets, with disk caches of 400 MiB | 15 | 330 | 168, 235, 305 |
| One of the buckets adds 200 ms | 15 | 865 | 288, 587, 859 |
| One of them delays 3% of its reads by 1 s and truncates 2% | 15 | 472 | 168, 374, 695 |
| The fleet, where half of the reads of its most popular namespace get a 503 | 15 | 295 | 4, 552, 1,538 |

With stripes, most queries read from the slow bucket in every round.

## Hedges on `s3`

A hedge after 1.55 medians instead of 1.75 gave the local fleet a p99 of 542 and 544 ms for first queries, alternating with 565 and 559 ms, for 3% more requests.
It was not measured on real machines, which had 617 ms.
