# Full scale with the new read path and format

200M rows in 2M namespaces on 300 machines of 3 cores, with 64 stores of 4 cores and 24 load generators on 12 machines of 8.
[performance.md](figures-until-0.3.0.md#300-nodes) has the figures. [The earlier runs](full-scale.md) gave first queries a p99 of 7.9 s, and this one 315 to 320 ms.
The target of 300 ms without a failure is still missed.

## Rehearsals

Each ran every phase, shortened. The p99 is that of the first 15 s after a loss, which is harder than 60 s. No check found a violation.

| Nodes, stores | Scale | Commit | `brief`: first; later queries, ms | `throttled` | Slowest query in a kill or pause |
|---|--:|---|---|---|--:|
| 8, 3 | 0.027 | `9f956fd` | 282 to 293; 198 to 202 | 784; 1,234 | 653 |
| 30, 7 | 0.1 | `24c2d97` | 299 to 320; 246 to 283 | 521; 2,102 | 945 |
| 30, 7 | 0.1 | `87c20ee` ([report](results/30-nodes.json)) | 283 to 289; 205 to 210 | 335; 532 | 877 |

They found four faults.

1. **4,600 concurrent deletions made three nodes evict each other** for 100 s. Forwarding [exhausted the local ports](load-shedding.md).
2. **The simulated store throttled more than its profile says.** Each of S shards had 16 partitions with 1/S of the limit, so 64 shards would have allowed a namespace 86 reads
   a second instead of 5,500. The shards now divide the 16 partitions, rounded up. With 64 shards that gives 64 partitions of 1,375 reads: the same total, and still
   stricter than the profile. The first row above has the old limits.
3. **One 503 made every reused segment load whole** in the foreground. See [throttling.md](throttling.md).
4. **The hottest namespace failed for 8 s after a loss.** A tenth of the load does not show this, so a further run kept that namespace's full rate on 30 nodes
   (`--rate 5000 --zipf-exponent 1.7`: about 750 queries a second on 50,000 rows). Two losses failed 2,518 and 1,064 queries. With [replicas that serve through a loss](failover.md#keeping-queries-away-from-the-owner), they failed 0 and 1.

**Wrong assumption:** that this covered the hot namespaces. At scale 0.1 the namespace of 1M rows has 5 queries a second. At scale 1, ten of them share 270.

## What broke at 300 machines

| Event | Cause | Fix |
|---|---|---|
| Nodes exited at their first start | They initialized 64 buckets one after another, within a limit of 15 s | Concurrently, in 7 round trips |
| The loader's deletions overloaded one store | Each lists one of 16 marker prefixes, and that bucket had two. 37,000 were in flight | `--skip-delete`; the limit is in [capacity.md](../docs/performance.md#capacity) |
| **That store stayed down after the load had stopped** | 300 nodes kept reopening 20 spare connections each, with hedged connects and no backoff. It received 50,000 SYNs a second, which kept its round trip above the connect timeout | At most 3 pending connects a bucket; later, [spares that back off](thousand-nodes.md#syn-floods) |

Blocking the route to that store for 10 s did not end the flood, since the network had queued more SYNs than that. It ended one to two minutes after the nodes
restarted with the limit on connects. The run therefore used `a705274` plus that limit, without LTO.
With that store back, all but two of the namespaces of 1M rows were written within about two minutes.

These repairs, and three idle minutes before a start that came too late, used the machine time of three things:
steady state ran for 2 minutes instead of 5, no phase was repeated after a fix, and the fleet corpus did not run on 100 nodes. The machines were stopped 46 s after the last phase,
when 23 generators had read their writes back. The 24th, which has the busiest namespace of 1M rows, reported its phases but no check.
Five loaders were still waiting for compaction at the last look, three minutes before the start.

## Why the cache loss misses

**First queries.** 1.6% of them go to a namespace of 50,000 rows or more, so the p99 of all is about the median of those, which was 297 to 308 ms. Most arrive in the first
5 s, while the stores send 8 to 19 GB/s, up to 290 MB/s each. Four cores of this network carry about 240 MB/s. From the eighth second on, each second's p99 is 190 to 290 ms.

**Later queries and failures** come from the busiest namespaces.

- In the third loss and the throttled one, 6,876 of the 6,930 failures were on 1M rows. A cold query there reads 10 MB, and the namespace is 2.3 GB. A machine receives
  about 150 MB/s, so it can answer 15 cold queries a second, and needs at least 15 s to load. A node with 25 Gbit/s would need 1 s. On these machines, only spreading the
  cold queries over some twenty idle nodes would help. That is not built; [it once collapsed a shard](congestion-control.md#congestion-collapse-through-read-fallbacks), before segments were striped.
- In the first loss, 3,479 failures were on namespaces of about 50,000 rows, and at least one node was evicted while it was overloaded. The third loss had none there.
  The first touch of a virtual machine's memory is a suspect: it doubled node CPU in the first loss of other runs. That was not isolated.
- In the second loss, a generator saw 88 nodes fail a health check. The cause is unknown.

`throttled` made no difference to first queries: 3,848 of 426,000 reads got a 503.

## The network sets the warm p99

The warm p99 over all generators was 67 ms, but it depended on the generator's machine, not on the namespace. So each of those machines sent 6,000 to 8,600 requests
for `/healthz` to the nodes during the run. That route does no work, and is one hop instead of two.

| Generator machines | `/healthz`: p50, p99 ms | Warm p99 of their generators, namespaces up to 100 rows |
|---|---|---|
| One | 61, 402 | 117, 119 |
| Another | 4, 94 | 71, 72 |
| The other ten | 2 to 5, 8 to 32 | 16 to 21 |

Among those twenty generators, two had a p99 above 25 ms over all sizes: 46 ms for the one with a hot namespace of 50,000 rows, and 56 ms for the one with the busiest of 1M rows,
whose queries had 149 ms. Those two are the product's.

## The highest load

At 80,000 queries a second and above, the generators were the first limit. They sent up to 3.8 s late, and did not send 735,000 requests, because a generator divides
its 20,000 file descriptors among 300 nodes. Nodes refused about 11,000 in those phases. Of 196,000 queries a second scheduled, 69% were answered,
some of them after the phase. The nodes used at most 182 of their 900 cores in the phases with complete readings, so the product's own limit is that of the owners of hot namespaces:
from 40,000 queries a second, these refused some queries and writes.

## The deploy

Ten batches of 30 nodes got SIGTERM 9 s apart, by the clock and without waiting for readiness, which is faster than the manual allows. All 349 failed queries were
on namespaces of about 50,000 rows, in seconds 95 to 98, 13 s after the last batch's signal. The cause was not found. The handovers read 760 GB, about six times the active data.
The rehearsals, with the same schedule, failed no request.
