# What broke at full scale

The first run had 200M rows in 2M namespaces on 300 nodes, with 48 store shards and 24 load generators, and
beside it 12 nodes at production density. [The second](#the-second-run) tested the fixes on a quarter of
the corpus. The figures are in [past-figures.md](past-figures.md#full-scale). Every phase ran once, so none has an error bar.
[The third](full-scale-version-2.md) ran the new read path and format.

## Rehearsal: 15 nodes, 5% of the corpus

- **429s after a cache loss.** 118 queries to one hot namespace were refused. They had waited for
  one shared read, became runnable together, and passed the 500 ms limit on a namespace's CPU queue.
  One machine with 32 cores never showed this. The limit now applies only to a queue that has not
  been empty for 5 s. The 12-node loss then had no error. At 300 nodes the hottest namespaces still
  got 429s, so their queues outlast 5 s.
- **One namespace of 1M rows loads at 2,600 rows/s on a two-core owner.** Its batches held all of the
  loader's permits and stalled every other namespace of the shard. The full load used 144 small
  loaders, so 90% of the rows were in after 5 minutes, and the ten large namespaces after 9.
- The test network tunnels packets in user space. Under small requests the tunnel used as much CPU as the node.

## Loading

The nodes were ready 12 to 15 s after their start, with 54 or 55 slots each. No write was throttled.
The store grew to at least 571 GB before it settled at 444 GB, because replaced segments wait 150 s
for collection. The fullest shard reached 22.7 of its 24 GB; 30 shards would have overflowed.

## Steady state: four namespaces set the p99

The fleet's warm p99 was 121 ms. Twenty of the 24 load generators saw 18 to 33 ms and not one cache
miss. The other four saw 78 to 1,324 ms and all 14,242 misses, and each owns one of the four
namespaces that got the most 429s: one of 1M rows and three of 50,000.

The cause, [confirmed later](replicas.md): these namespaces are hot enough for read replicas. They also take
tens of writes a second, so they compact constantly. An owner's cache is filled by its own upload,
but a replica must fetch each new segment from the store while queries wait. The fix would be for a
replica to load a compaction's output before it adopts the head, or to pass queries to the owner
until then. The benchmark of replicas on one machine did not show this.

A wrong assumption in the method: "never-touched" namespaces had been written by the load, and 74% of
their heads were still cached. Their figure is therefore not a cold one. Caches must be dropped
after loading.

## Cache loss: the store machines saturated

All 810 large namespaces are active, so a loss makes the fleet reload about 100 GB. With
`--storage-bandwidth 120MB`, 300 nodes ask for 36 GB/s. The shards delivered at most 16.8 GB/s, at
up to 94% CPU. First queries had a p90 of 206 ms and a p99 of 7.9 s, and 1% failed.

The guess was that a lower limit would keep the store below saturation. At 20 MB/s the store sent at
most 9.7 GB/s, and the p99 was still 4.8 s. **The guess was wrong, or at least incomplete.** In both
runs, the slowest first queries came from 10 s after the loss onward, after the peak of the traffic,
and queries failed in every second of the minute. Some failed during the warm-up too. The
storage errors among each generator's ten most frequent ones named keys of only 3 of the 48 shards.
One of those also let the generators' own admin requests time out, which cost 4 and 9 of their
reports. So the tail belongs to a few shards, which did not recover by themselves within the minute. Which namespaces overloaded them was not
isolated; a namespace lives on one shard, and the hottest are read by several replicas.

The product made that worse in two ways:

- A node declares a bucket down after 1.4 s without any answer, so that strong queries fail within
  2 s of an outage. A shard that is merely swamped trips it, and waiting queries become 503s.
- Nothing adapts prefetch to a store that slows down without sending 503.

The 12-node cluster shows the bandwidth limit alone: its three shards ran at 97% CPU and delivered 0.6
to 1.1 GB/s of a 21 GB working set. First queries took up to 7.9 s, and none failed.

## Memory

Peak resident memory passed the bound of the cache plus 512 MiB: 4.7 GiB in steady state and 5.2 GiB
during the load with a 3 GiB cache, and 2.8 GiB with a 1 GiB cache. The median node stayed within it
on the scaled corpus, and reached it at production density. The cause was not profiled.

## What did not run

A store machine was lost, with its data, after the second cache loss. That ended the run before the
`throttled` cache loss, the node losses, the partition, the storage outage and the rolling deploy.
The load was not raised, since the p99 was already above 50 ms at 20,000 queries a second. The median
node used 15% of its cores, the median store 8% and the median generator 22%.

## The second run

Each workload ends with minutes of checking and restoring, during which the fleet is idle. The
`scenario` workload therefore runs all phases under one continuous load and checks once.

### Rehearsals

48 nodes with 5% of the corpus confirmed two fixes. With [staged objects](replicas.md), the warm p99 was
22 to 24 ms at 100 and at 50,000 rows, without a failure. [Resident memory](memory.md) stayed within its bound.

[Congestion control](congestion-control.md) did worse than its model. The first version gave first
queries a p99 of 554 ms without errors, but left the stores at 14 to 25% CPU, and later queries waited
up to 19 s. The second version, at production density, gave 11.9 s where the model gave 0.7 s, and made
the slowest query after a node kill 5.7 s instead of 964 ms. The model shared bandwidth fairly. A plain
HTTP client showed that this network does not: single connections stall for up to 17 s while the others
stay fast. That measurement takes a minute and should have come before the design. The third version
tolerates stalls.

### 300 nodes, 50M rows

The 112 machines for the full corpus could not be started, so 300 processes ran on 34 machines with a
quarter of it, at the full 20,000 queries a second. They were ready 5 s after their start. The loaders
without a namespace of 1M rows finished in about 2 minutes, and the slowest took 291 s.

**One shard collapsed at the cache loss and stayed so for the next 8 minutes.** The shards together sent
up to 5 GB/s, and the p99 of the reporting generators' queries was back at 100 ms after 12 s. But in the
steady phase, one shard still sent 186 MB/s, while most sent 3 MB/s. 3% of all cold queries and 4% of the
file saves failed; a shard has 7% of the namespaces. The cause was
[the read fallback](congestion-control.md#congestion-collapse-through-read-fallbacks). The rehearsal had
a sixth of the entry nodes, and its one large namespace had 13 queries a second.

The partition and the 20 s after it failed 2% of the queries, against 0.4% before. Whether all of those
also needed the collapsed shard was not isolated.

### Mistakes of method

- The load generators first got a start time that had already passed, and the fleet idled for 6 minutes.
- To recover that machine time, 22 of the 34 node machines were removed before the last two phases. The
  rest were overloaded and failed about half of the queries, so those phases say nothing about a deploy
  or `throttled`. The two generators that finished still read back every acknowledged write.
- The fleet was stopped before ten generators had finished. A generator writes its report only after the
  read-back, so eight left only their printed table, without a verdict, and two nothing.

## 300 nodes on one machine, with every phase

The `scenario` workload now kills, restarts and deploys local nodes itself, so the run is one command. It has no partition, since local processes share one
network. It took three attempts:

1. Without `--shared-cores`, on a busy machine, the store got no more CPU time than any one node. Leases expired, nodes were evicted 1,373 times, and loading 2M rows took over 6 minutes.
2. With the store on cores of its own, the traffic completed, but the machine ran short of memory during the final check, and the run was stopped without a report.
3. With [jemalloc](memory.md#jemalloc-instead-of-mimalloc) and more free memory, it completed. The figures are in [past-figures.md](past-figures.md#full-scale).

A ramp before the second attempt chose the rate. On 22 cores, the nodes answered 10,000 queries a second without a failure, and refused 8% at 15,000.

Nothing collapsed after either cache loss: the store's traffic was back to normal after 12 s and 8 s. This store is faster than the shards of the second run, so that does
not prove the fix of the fallbacks. First queries were slow only in the first 5 s. In the first second, 853 of them had a median of 299 ms, although most need one round trip.
The nodes used 24 of 26 cores and the store and generator 5 of 6, while up to 1.9 GB/s was reloaded. So CPU time is the likely limit, with a twelfth of a core for each
node. That was not confirmed by a profile.
