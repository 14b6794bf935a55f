# Throttling: stripes in one bucket, a remembered limit and a price by bandwidth

This follows [throttling.md](throttling.md) and [striping.md](striping.md).

## Problem

After a cache loss on `throttled`, production density had a p99 of 1.3 to 3.5 s against a target of 600 ms, and a busy namespace of 1M rows failed 84% of its queries.
With several buckets, segments from 64 MiB were striped over all of them, so losing one bucket failed every cold query of an average namespace.

## Roofline

Three nodes get 55 reads a second in each of 16 partitions: 880 in all. The first second has 200 queries on about 75 namespaces, or 2,600 to 3,200 GETs.
The store counts by the second, so its first 503 comes when the second's requests are spent, and the rest wait until 1.0 s. **No reaction to a 503 gives less than about 1.1 s.**
To stay below the limit, a query may take 4 GETs. Ten rows in 90 MB then cost over 20 MB, or 4 GB in that second. So 600 ms needs a known limit, links of several GB/s, or a layout with few GETs.

## Method

`cargo bench -p coldtier-storage --bench cache_loss -- SCENARIO --restart --striped` runs the real scheduler and caches in virtual time, on generated ranges.
`density-throttled` has 200 log-normal namespaces and links of 1,250 MB/s, `hot-throttled` one namespace of 1M rows at 100 queries a second on two nodes, and `fleet-throttled` the fleet on links of 200 MB/s.
`--repeat` measures a second loss. `experiments/throttled-partitions/request-limit.patch` has the switches, for `e9ce5a05`. A p99 of first queries has under 800 samples, so it varies by about 200 ms.

## Stripes within one bucket

Stripes were off with one bucket because they add no bandwidth. They do add partitions, at no cost in availability. p99 in ms, two seeds of 10 s:

| Stripes | `production-throttled`: first, later | `scaled-3-throttled`: first, later | `hot-throttled`: later queries; the last one above 1 s | `fleet-throttled`: refused |
|---|---|---|---|--:|
| None | 2,963, 2,188 | 1,069, 1,480 | 10,079; at 10 s | 1,000 |
| 4 MiB | 1,801, 1,384 | 599, 890 | 3,651; 3 s | 973 |
| 8 MiB | 1,783, 1,544 | 559, 1,026 | 3,530; 3 s | 985 |
| **16 MiB** | 1,528, 1,728 | 512, 1,079 | 3,130; 3 s | 927 |

A threshold of 32 MB instead of 64 changed nothing (`density-throttled`: 2,028 against 2,149 ms; 2,476 without stripes).

With several buckets the threshold is now 768 MiB, about 350,000 rows. That returns the gain of `striping.md` for average namespaces: on real machines, their loads ran twice as fast over six buckets.
Stripes that stay in their home bucket would give them the partitions without the risk. They need another kind of member key, and a second set of listings in the sweep, and were not built.

## The price of a request

`density-throttled` with stripes, four seeds of 15 s; p90 and p99 of first queries in ms.

| Variant | First loss | Second loss |
|---|---|---|
| A saturated request costs 3 MB | 1,258, 2,028 | |
| The 503s of all partitions count together | 1,243, 1,907 | |
| A wider bucket window; a shorter backoff | 1,272, 2,244; 1,261, 2,123 | |
| Units only at three times the pending GETs, and dearer loads | 1,917, 3,199 | |
| A request costs 8 MB | 1,186, 1,518 | 1,225, 1,790 |
| 8 MB, and a remembered limit that grows by 25% a second | | 818, 1,517 |
| 8 MB, and one that grows only after 3 s | 1,197, 1,641 | 846, 1,483 |
| **The same, with units at half of the pending GETs** | 1,237, 1,742 | 761, 1,265 |
| Always 8 MB, which is the bound of any memory | 505, 935 | |

The last step also cut the p99 of the other namespaces in `hot-throttled` from 1,629 to 1,007 ms.

8 MB is too much for a link of 200 MB/s, and the usual 100 KB too little. Of 7,800 queries of `fleet-throttled`, 1,426 were refused with those two prices, 1,290 with 300 KB instead of the lower one, and 1,091 with 700 KB.
So the price is now the link's bandwidth divided by a node's 300 reads a second, and at least 3 MB while requests delay a round more than bytes. That refuses 918.

The limit is the rate of successful reads when the whole bucket last throttled. It lasts as long as the process, so **it does not help the first loss, or one after a restart**.
It must also be forgotten when the store splits its partitions, within the 5 s that latency has to recover. Three seconds near it without a 503 therefore raise it fourfold each second.

**Wrong guess:** that a faster reaction would matter. Every such variant is within the noise, as the roofline says.

## Two known issues

- A node still answered 429 a second after the throttling, because a window that yields to the lease grew by a third in each round trip. After 400 ms without a 503 it now triples.
- An idle bucket that began to answer in 1.15 s counted as an outage: the first attempt timed out at 1.09 s, while its hedges lasted until 1.39 s. An attempt now lasts as long as its hedges, which delays no retry.

## The limit after a long burst, and after a restart

[The replay of traced queries](request-price.md#method) with 200 namespaces, unlimited links and `throttled` shows what knowing the limit is worth. Cells are the p99 of first queries in the first 5 s, in ms.

| Variant | 3 nodes | 30 nodes |
|---|--:|--:|
| The limit is unknown | 1,409 | 1,165 |
| It was met 14 s earlier | 1,283 | |
| **The same, and each burst starts at the first threshold,** which is 15% of the limit | 836 | 509 |
| The same with a threshold of 30%, and without the reset at any 503 | 953 | 524 |
| Requests always cost 8 MB, which bounds any memory | 598 | 487 |
| Always 4 MB; 16 MB | 887; 608 | |
| Always whole units of 16 MiB | 1,814 | |

**The remembered limit hardly helped,** since the burst that taught it also erased it: after three seconds without a 503 the threshold grew for good. That a node stayed below a limit is no evidence against it.
The growth now ends with its burst, or at any 503. The limit is forgotten once the bucket answers 1.5 times as many reads, or after a day.

A node also writes a changed limit to `store/request-limits`, at most once a minute, and reads that key when it starts.

On three real nodes, 200 namespaces of the fleet had these p99 for 8 s after a loss, in alternating release builds. Each has 170 first queries, so it is the second slowest. No query failed.

| ms | `20447ea2` | `5620b04a` |
|---|---|---|
| Dropped caches after 40 s of traffic: first; later queries | 1,319, 1,154, 1,410; 1,145, 1,172, 1,213 | 788, 678, 750; 689, 660, 572 |
| A restart after 5 s: first; later queries | 1,710, 1,630, 1,794; 2,030, 1,540, 1,909 | 1,006, 1,268, 1,321; 768, 889, 895 |
| 503s in those two | 778, 615, 486; 1,397, 1,409, 1,473 | 106, 121, 75; 269, 535, 468 |

**The target of 600 ms is still missed.** Why a restart is slower than dropped caches was not traced. Its record is the first of the warm-up, and the warm-up's last second has used part of the limit.

- **Three nodes are the hardest size:** a partition admits 55 reads a second, and even a price of 8 MB leaves the replay at 598 ms.
- **The first loss on a store that has never throttled** is unchanged. Assuming a limit would cost every other store: that price takes the replay on `brief` from 275 to 510 ms, and five times the bytes.
- **The cost:** for a day after a bucket has throttled, the first three seconds of each surge pay that price.
- **`cache_loss_exceeds_limits.py --throttled` stays broken,** with a p99 of 2.5 s at `bda1437c`. Its partition admits 18 reads a second, and has never throttled. The store's log shows five reads of the head and three of the codes before the first rows, which take the other ten.
  The segment's load would take seven, and would have to start within 100 ms of the head, which delays a burst of queries on a limited link. It was not built.
