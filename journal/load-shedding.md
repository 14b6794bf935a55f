# Load shedding

## Problem

With [one admission point](admission.md), the warm mix still kept only 14 to 49% of its capacity at eight times that load, and did not recover in 12 s.
Clusters with many namespaces, and floods of writes, had not been tried.

Unless stated, figures are single runs of `bench run overload --cores-per-node 1`, from builds without LTO. The machine was busy: a fixed computation on the node's core
took between 1.1 and 2.3 ms from one second to the next, so only large differences count.

## What a refusal costs

A profile with call graphs, at 8,800 requests a second:

| Part | Microseconds |
|---|--:|
| Kernel: reading the request, and a write that includes the client's receive path on loopback | 19 |
| hyper | 7 |
| Tokio | 3.5 |
| Router, authentication, ticket, routing and metrics | 8 |

**Wrong guess: that one step dominates.** None does. A mixed query takes about 600 microseconds, so at factor 8 the refusals take 45% of the core, and the kernel alone 23%.
Merges take another 9%. A second HTTP parser below hyper, with a fixed response, would save about 15 microseconds. It was not built: it would repeat
authentication and metrics, two parsers can disagree about a message's end, and the result would still be under 80%.

## Steps

| Change | Workload | Before | After |
|---|---|---|---|
| An overload lasts until its queue is empty; its sources get no bulk writes, and small ones by count | One node, factors 2 and 8 | 130% and 66% of a low capacity; no file save for 6 s | 92% and 28%; saves in every second |
| An adaptive limit on clients' reads, before routing | One node, factor 8 | 28%, no recovery | 55%, 2 s |
| | Three nodes, 4 namespaces, factor 2 | 76%; refusal p99 1.9 s | 98%; 1.05 s |
| Forwarding takes turns, and light tenants yield sooner | Four nodes on two cores, 100 namespaces, factor 2 | 43%; refusal p99 6.4 s | 55%; 0.9 s |
| A source is a tenant whose reads are refused; a backlog needs a quarter of the queue | Three nodes, 100 namespaces, factor 2 | 78%; 163 writes a second | 130%; 99 |
| The retry budget covers all small writes | 2,400 file saves a second on two cores | 6,500 to 9,000 refusals a second; 240 to 530 saves | 2,500 to 3,200; 410 to 520 |

Goodput counts queries, so it can exceed 100% when writes are refused.

**Writes.** The old share was charged after a write had run, so several branch switches passed at once. It also lapsed whenever the queue tried its long timeout again.
The rule against compaction debt then refused every file save until a merge had finished. Refusing bulk writes prevents most of that debt, so the rule is gone.
That did not raise the goodput by itself: 45 saves a second cost a quarter of a core, mostly outside their handlers.

**The limit.** A read could be forwarded to three servers and wait for a head check before its 429. The limit on reads in flight falls by 1 for each such refusal and rises by 1/16 for
each answer. It also damps the queue's long timeout, which opened a thousand connections each time. Two other designs were rejected without being built:

| Option | Fault |
|---|---|
| A window for each namespace alone | On 300 nodes, a node has at most one read of most namespaces in flight. |
| A probability from the share of refused forwards | One hot tenant would get the others' reads refused. |

**Many small tenants.** Light tenants yielded only above a third of the cores, and forwarding had no queue. Once forwarding took most of the CPU time, the handlers fell below that
threshold, and the backlog moved into the executor. Every queued namespace also counted as hot and asked for replicas, while few counted as a source.

## The measured capacity

The capacity comes from 6 s on compact namespaces, where a query takes about 400 microseconds. After 20 s of edits there are 8 to 10 segments, and it takes about 640.
The workload now measures again at its end. The offered load and the headline still use the first figure, since a lower one would soften the test.

| Capacity | Final capacity | Goodput at factors 2, 4 and 8 | Of the final capacity | Recovery |
|--:|--:|---|---|---|
| 1,355 | 1,283 | 89%, 59%, 60% | 94%, 63%, 64% | 5 s, 4 s, 1 s |
| 1,844 | 1,077 | 87%, 30%, 18% | 149%, 51%, 31% | 3 s, none, none |
| 1,735 | 762 | 79%, 58%, 21% | 180%, 133%, 48% | 5 s, 4 s, none |

In the runs without a recovery, the load after the overload was 86% and 114% of the final capacity. [The manual](figures-until-0.3.0.md#faults-and-overload) has the runs on a quiet machine.

## File saves on saturated nodes

A p99 of 2.9 s had looked like a regression. It preceded the move of flushes to the pool of bulk writes, and release 0.1 also has it in one run of three.
The likely cause is a flush that waits behind a long function on a pool of one thread, until the tail is full. Flushes now have their own pool. A small write also resolves its ids on the request thread,
since each handoff waited for a round of queries. The p99 in ms of `steady --saturate --connections 16`:

| | Release 0.1 | Before | Own pool | Both, with later changes |
|---|---|---|---|---|
| A write per 20 queries | 2,879, 387, 385 | 423, 397 | | 397, 360, 393 |
| Three per 20 | 8,287; 9% failed | 861, 936 | 1,150, 916 | |
| Queries per CPU second there | 481, 438 | 415, 395 | 464, 466 | |

So neither change moved the p99 measurably. Throughput rose by 14% with the pool.

## A flood of forwarded writes

On real machines, 4,600 clients that deleted absent namespaces made three nodes miss heartbeats and evict each other for 100 s. On loopback the same load was harmless.

**Wrong guess: name resolution.** Advertising host names changed nothing. The difference was `tcp_tw_reuse`, which by default covers only loopback. The pool kept 32 idle
connections to a peer and closed the others, whose ports then stayed in `TIME_WAIT`. Without reuse, and with 12,000 ports, `connect` took 68% of the CPU time in its search for a free one.

The pool now keeps its connections for 60 s and closes them with a reset. An owner also has at most 32 confirmations in flight to one forwarder, and a process at most 256 hedged connects.
These four were measured together, for 30 s. The evictions themselves were not reproduced.

| | Connects | Answers | 503s | Slowest |
|---|--:|--:|--:|--:|
| Before | 41,958 | 45,596 | 1,253 | 13.5 s |
| After | 12,043 | 102,645 | 0 | 2.5 s |

The same flood of creations, queries, metadata, listings, purges, metrics, status or the OpenAPI document gave no 503 and no warning.

## Other mixes

| Mix, on one node | Result |
|---|---|
| The cold fleet, `--connections 128`, factors 2 and 8 | **58% and 46%** of 423 queries a second, with recovery in 4 s and **none**; 117% and 127% of 266, in 1 and 4 s. Refusal p99 0.85 s. Before: 65% and 13% of 395, no recovery, 3.4 s. |
| Counts by regex at five times the capacity, two cores | At least 1.8 cores stay busy; no refusal takes 1 s; other queries keep a p99 of 24 ms. Retries take **7 s** to drain. |
| File saves at five times the capacity | Refusals end after 4 s, but latency is high for **10 s** or more. |
| Branch switches at 2.5 times the capacity | None is refused. They wait up to 18 s, while file saves keep a p99 of 0.4 s. |
| A write per four queries, `--rate 500`, factors 2 and 8 | 653 and 741 queries a second; refusal p99 0.85 s; recovery in **7 and 6 s** |

Three nodes with 100 namespaces of 1,500 rows answered 143% and 177% at factors 2 and 4, with a refusal p99 of 0.9 s, and recovered in 1 s.

Large bodies still wait up to 45 s. A shorter bound fails bulk loads: 32 writers on one core have a minute of work queued, and the SDKs give up after four retries.
A body that would time out is now refused on arrival, with a `Retry-After` of 30 s; the SDKs obey up to 30 minutes.

## Open

- **On large namespaces, goodput misses 80% from factor 4 on,** and in some runs at factor 2. Closing that takes refusals before the node, as by a rate limit in the load balancer, and cheaper queries on many segments.
- Two merges of whole namespaces can hold all permits of medium merges, so that short merges wait and segments accumulate. That lowers the capacity and delays a recovery.
- The retry budget is a fixed rate, which exceeds the capacity for slow requests. One that follows the answers would end their overload sooner, but would fail bursts that retries serve today.
