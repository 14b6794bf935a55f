# The cost of a request outside its plan

## Problem

The mix with writes on three nodes should take 500 microseconds of CPU time a query, and a node at eight times its capacity should keep 80% of it.
[warm-throughput.md](warm-throughput.md) and [load-shedding.md](load-shedding.md) have the earlier work, and [peer-channels.md](peer-channels.md) the transport.

The profiles below are from a virtual machine with a load average of 30 to 60, where everything takes two to three times as long. Only their shares count.

## Where the time goes

The mix on three nodes of one core, with channels and huge pages, before the routed vector index:

| Part | Share |
|---|--:|
| Plans | 43% |
| Merges, flushes, small builds, commits and the loads of replicas | 26% |
| Sockets in the kernel. On loopback, a write also pays for the receiver's stack and its wake-up | 9% |
| HTTP, channels, routing, admission and signatures | 15% |
| JSON | 3% |
| The control thread, which is mostly a fixed cost | 2% |

Outside the plans and the builds, no function has 1%, apart from copies and the kernel's wake-ups. A plan evicts the request path from the processor's caches, so its cost follows its code size.

## Changes, each by itself

| Change | Gain |
|---|---|
| Huge pages for the heap | 512 to 581 queries per CPU second, in one pair of clusters on the same cores. A small node has 25 instead of 11 MB. The ten scripts on the memory bound that were run still hold |
| `run_until` stores its future once, and the routing step is boxed | The future of every request had 19 KB. 12,000 stalled uploads now peak at 409 MiB, within the bound of 576. The CPU time was not measured |
| A pool without spinning for the functions of requests | `sched_yield` had 1.3% of the profile. Not timed as a pair |
| At most as many blocks wait for the disk as the memory cache may hold | Up to 192 MiB had been outside the bound of a small cache. A unit test has the counts |

With those changes, channels and the routed index together, one pair of clusters on the same three cores gave **548 queries per CPU second against 433 of release 0.3.0**: 2 namespaces of 50,000 rows, at a load average
of 80 to 280. The target of 2,000 is missed. No run was on a quiet machine; `scripts/measure_throughput.sh` makes one.

## What gained nothing

| Option | Result |
|---|---|
| Merges at nice 2 instead of 10 on a saturated core | 605 to 559 queries per CPU second, in one pair. **Wrong guess:** that starved merges make queries slow under overload. They cost more than they save |
| A vector's JSON parsed by first finding all commas, without a branch on the length | 11.1 to 11.9 microseconds for 768 numbers before, and 10.0 to 12.8 after; with doubles 14 to 15, and 15 to 18 |

## The roofline of overload

A node that answers a query in Q and refuses one in R has, at F times its capacity, a goodput of (1 - F r) / (1 - r), where r = R / Q. For 80% at F = 8, r must be below 0.028.

In a profile at F = 8, requests outside their handlers had 43% of the core, and r was about 0.05. Half of that was the kernel's `recv` and `writev`, and a third hyper.
So a refusal that cost nothing in this process would just reach the target, and each gain in Q moves it further away. What the node can still save is the work of the writes that it refuses meanwhile.
The remaining gap needs refusals before the node, or clients that multiplex their requests.

That run, on 4 namespaces and before the other changes, kept 40% of its capacity and did not recover in 8 s. The workload was not run again.

## Retries

After the overload of that profile ended, 80 to 420 requests a second were still refused, for as long as the run lasted. The budget of 500 retries a second was over half of the capacity, so the retries of
refused retries could sustain the overload. Any API key could also use all of it.

Each key now has its own budget: the same rate for 4 s, which covers a cache loss, and then one retry for five answers. Half of the capacity and those retries stay below it.

## The warm vector scan

In the routed index, a search on Django reads 7,700 codes, or 0.83 MB with their factors. The kernel needs about 54 cycles for a block of 16 codes with AVX-512, or 7 microseconds in all, by a count of its instructions.
It took about 40, so memory limits it, and no kernel for any instruction set was changed.

| Blocks by which the prefetch leads | 2 | 3 | 4 | **6** | 9 | 12 | 6, and 16 into L2 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Microseconds a search, interleaved in one process | 147 | 142 | 138 | **135** | 137 | 142 | 138 |

Choosing the clusters had 15% of a search, mostly in branches on whether a cluster is read, in conversions of unsigned offsets and in the NaN rules of `f32::min`. Masks and signed conversions lowered that to 5%, with the same recall, reads and codes.

Two ideas were **not built**. Passes shared between subqueries would save only the lists that both probe, and an ordinary query probes a sixth of them.
A prefix of each code would halve the bytes of a hard query only if the prefixes were stored apart, which is a change of the format.

### Against faiss

`scripts/compare_faiss.py` on Django with faiss 1.16.1, in three alternating runs at a load average above 100. Each faiss index is tuned to at least coldtier's mean recall.

| Index | Recall@10, prose / code | Microseconds |
|---|---|---|
| coldtier, row numbers only | 0.957 / 0.972 | 129, 113, 160 |
| `IVF512,PQ192x4fs,Refine(SQfp16)` | 0.949 / 0.992 | 423, 222, 314 |
| `IVF512,PQ192x4fs,RFlat` | 0.952 / 0.994 | 283, 258, 268 |
| `HNSW32,SQ8` | 0.954 / 0.994 | 249, 296, 301 |

That is **1.9, 2.0 and 1.7 times** the best index of each run, against a target of 4. The noise also chose faiss settings with up to 0.01 more recall than needed, which favors coldtier.
Four times would be about 55 microseconds, of which the scan alone takes 40 or more. So the target needs about half of the scanned bytes, and no faster kernel.
