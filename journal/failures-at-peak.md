# Failures at peak load

[Slow nodes](slow-nodes.md), [standbys](standbys.md) and [exchanges](load-balancing.md) had been measured only at a sixth of the capacity.

## Six nodes

```sh
coldtier bench run failure --nodes 6 --zones 3 --buckets a,b,c,d --cores-per-node 1 --namespaces 60 --rows 2000 --rate 3000 \
  --warmup 9s --duration 9s --recovery 1s --traffic-seed N --failures kill-zone,pause-zone,map-bucket,data-bucket,contention
```

Three runs on a quiet machine, with only the first form of the changes below. The nodes used 46% to 49% of their cores, which is over 70% without a zone, and the first namespace has 21% of the traffic. No answer was wrong.

| Failure | Failed queries, of about 20,000 | Slowest, ms | p99 from 5 s on, ms | Writes resumed, s | Failed saves |
|---|---|---|---|---|---|
| A zone is killed | 0, 0, **75** | 705, **931**, failed | 49, 113, 24 | 4.4, 4.3, 4.7 | 0, 0, 16 |
| A zone is paused | **378, 256**, 0 | failed, failed, **875** | 54, 69, 64 | 4.4, 4.5, 4.5 | 24, 4, 2 |
| The map's bucket is unreachable | 0 | 51, 93, 81 | 29, 38, 40 | | 0 |
| Another bucket is | 0 | 180, 88, 155 | 23, 19, 23 | | 0 |
| Nine busy processes on one node's core | 165, 182, 99 | failed | **49**, 23, 16 | 5.3, 4.6, 4.8 | 46, 58, 25 |

On four nodes of a busy machine, at 35% and 54% of their cores, one killed or paused node failed no query during the fault, and the slowest took 361 to 475 ms.
At 54%, the p99 from 5 s on was **179 ms** with a node that runs for 10 of each 100 ms, **59** with a slow store link and **56** with slow peer links. It was also 41 to 57 ms without any fourth node, so that is the queueing of the other three.
A rolling deploy at 1,500 queries a second failed none of 132,000 queries and 6,500 saves, with a p99 of **45 and 38 ms** against 14 before it.

A profile of the survivors of a paused zone has no function of the failover above 1%. They are short of CPU time: first for the stalled reads, and then for 4 s of writes.

## Changes

| Problem | Change | Failed queries, on a busy machine |
|---|---|---|
| Until its demotion, a starved node gave 429s to its peers' clients | If it refuses reads while it uses under a third of its capacity, the sender tries the successor. After any other 429 that would only spread the overload | Four nodes at 38% of their cores, one run each: 360 before, 164 if only its handlers' refusals count, and 0 with all of them and the next change. The slowest then took 2.9 s |
| The survivors refused their backlog after 750 ms | For 5 s after a read has left its owner, reads may wait 3 s, as after a cache loss | One of three nodes at 63% is paused, alternating: 205 and 321 before, 0 and 0 after. The slowest then took **887 and 787 ms** |

## 102 processes

```sh
coldtier bench run failure --nodes 102 --zones 3 --shared-cores 24 --namespaces 1500 --rows 100 --rate 5000 --warmup 75s --duration 10s \
  --recovery 1s --node-arg=--threads=1 --node-arg=--capacity=0.15 --node-arg=--memory-cache-size=128MiB \
  --node-arg=--disk-cache-size=128MiB --node-arg=--spare-connections=2 --failures kill-zone
```

One run on a quiet machine, with a Zipf exponent of 1. When 34 nodes were killed, no query or save through the others failed. The slowest query took 716 ms, writes resumed after 4.1 s, and the p99 from 5 s on was 9.2 ms.

**The busiest node had 2.82 times the mean CPU time**, and four were above 1.3; the fifth had 1.27. The first namespace has 13 nodes' share of the traffic. Which nodes those were was not recorded.
The likely cause is what an owner cannot pass on: 32 saves a second to that namespace, and the head checks of its replicas. Exchanges do not even measure those checks or merges.

Two later runs of 36 nodes, with 530 namespaces and 900 queries a second, support that. The busiest node had 1.75 and 1.79 times the mean, and no other was above 1.3.
In the second, **it answered no query**, and received 6 of the 45 saves a second, where others received up to 2. Placement has nothing left to move.
Only cheaper commits and fewer head checks would help, as by leases for replicas that are shorter than a swap. That was not built.

`slot_pin.rs` stays. It keeps the rebalancing of slot *counts* after a join from moving a node's busiest slot, and exchanges do not take part in that.

## Throttling

Single runs of `cache-loss` on three nodes that shared four to six cores of a busy machine. No query failed.

| Corpus and profile | First queries' p99, ms | Later queries' |
|---|--:|--:|
| `production --scale 0.1` on `throttled` | **1,730** | **1,207** |
| One namespace of 1M rows at 100 queries a second on `throttled` | **1,134** | **2,015** |
| `fleet --sources 8` on `s3`, with links of 200 MB/s | 580 | 447 |

Nothing was changed, since [the roofline](request-limit.md#roofline) holds. The slowest query of the first row waited 928 ms for first bytes, which is the rest of the store's second.
In the second row only 92 reads were throttled, and the slowest queries spent 1,246 ms in transfers, beside 1.8 GB of other reads: there the trade of bytes for requests sets the tail.
