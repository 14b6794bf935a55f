# Fairness between namespaces

[One admission point](admission.md) has replaced the queues of this entry. The yield and the priorities remain.

## Problem

Short queries run on the request threads. With `baseline`, one namespace that kept 24 queries in
flight took the others' p99 from 7 to 8 ms to 29 to 33 ms (three nodes of two cores, idle machine).
One stalled upload could also hold a node's whole budget for request bodies.

## CPU

The last two options were built.

| Option | Verdict |
|---|---|
| A semaphore per namespace | No effect: a short query never waits while it holds a permit, so the queue forms in the executor. |
| A fixed rate limit | It wastes idle cores, and query costs differ by orders of magnitude. |
| A second, low-priority Tokio runtime | Storage connections opened there would serve other namespaces at low priority. |
| Measure each namespace's polls, and move a heavy one's to a low-priority pool | The first design, in commit `a544f0d`. Two thread wake-ups cost a short query 1.6 times its CPU time, and hot queries had the priority of compaction. |
| **A semaphore per namespace, and a yield while the permit is held** | Kept. The yield moves the queue from the executor to the semaphore. |

A heavy namespace has one runnable poll a core, and that runs after the sockets were polled and the
ready tasks have run. So a light request waits for one short query at most. Tokio's `yield_now` alone is not
enough: it resumes the task before those that the same poll of the sockets woke. The accounting is about 1% of a profile.

Long queries run on a pool in any case. Those of a heavy namespace use one at nice 5, which has three threads
a core, of which a namespace may use one a core. Small writes have an account of their own, so that a file save does not
queue behind its namespace's queries. Bulk writes have a low-priority pool.

Mixed queries a second per core on one saturated core, alternately, on a machine that ran three other clusters.
The two versions also differ in other changes of the same hour.

| | Low-priority pool | Yield |
|---|---|---|
| Four namespaces | 1,232, 1,786, 1,942 | 2,093, 2,033, 1,986 |
| Four namespaces with writes | 1,011, 989, 913 | 1,175, 1,157, 1,078 |
| File save p50 in that run, ms | 131, 142, 133 | 196, 195, 187 |
| One namespace, which the pool exempted | 1,890, 2,373, 2,204 | 2,080, 2,126, 2,055 |

The price is in the third row: commits no longer preempt the queries of a saturated core.

Against the most expensive queries, nice 19 instead of 5 lowered the others' p99 from 41 to 30 ms and from 23
to 15 ms, in single runs on a busy machine. It was rejected, since the ordinary queries of a hot namespace of 1M rows use the
same pool and would starve behind compaction. Between those two pairs of runs, the forwarder and the load generator stopped joining
a response of 60 MB in one copy on a request thread, and a node began to bound the large results that it builds at once.

## Long tasks outside the accounts

The others' slowest queries, listed by the half second, showed two causes.

- **Saturation:** they all entered one node in the half second in which it loaded a new replica, and took up to 143 ms. A replica now loads in steps of 8 MiB a core,
  and at least 16. The slowest query of that phase fell to 20 ms. The price is a slower start of a large replica, which was not measured.
- **Expensive queries:** spikes of 20 to 40 ms. Tokio's budget counts operations, so copying a response of 60 MB can hold a request thread. A connection now
  yields after 256 KiB. The slowest query fell from 42 to 19 ms.

Those are single runs. These are the others' p99 in ms, on pinned cores of a busy machine. The later runs of "after" include other changes, and the noise is as large as the gain.

| | Idle | Saturate | Expensive |
|---|---|---|---|
| Before | 10.2, 9.1, 9.4, 11.1 | 38.0, 15.9, 14.5, 14.5 | 22.8, 19.9, 13.4, 16.3 |
| After | 12.6, 7.7, 9.2 | 13.6, 15.3, 9.9 | 13.8, 16.2, 11.1 |
| After, with a time slice of 3 ms for low priorities; rejected | 12.2 | 24.7 | 13.0 |
| After, with nice 19 for heavy tenants; rejected | 11.5 | 24.1 | 19.3 |

## A tenant among 300 namespaces

One earlier run on a busy machine had raised the others' p99 from 6 to 32 ms. **That did not recur**, with or without the [changes to replicas](failover.md#keeping-queries-away-from-the-owner), so its cause is unknown.
These are runs of [the manual's command](figures-until-0.3.0.md#faults-and-overload), alternating on a quiet machine. The load generator's send delay had a p99 of at most 0.6 ms.

| Cores a node | Commit | Others' p99 ms: idle | With the tenant | Ratio | Their p99.9 ms |
|--:|---|---|---|---|---|
| 2 | `9f956fd` | 2.5, 2.9, 2.7 | 4.5, 6.0, 4.5 | 1.8, **2.1**, 1.7 | 8.9, 16.1, 10.5 |
| | `f24c6e4` | 2.5, 2.6, 2.8 | 3.7, 3.9, 4.2 | 1.5, 1.5, 1.5 | 6.9, 7.9, 7.4 |
| 1 | `9f956fd` | 2.6, 2.8, 2.6 | 4.3, 5.0, 5.2 | 1.7, 1.8, 1.9 | 11.5, 9.3, 13.4 |
| | `f24c6e4` | 2.6, 2.7, 2.5 | 4.4, 4.7, 3.7 | 1.7, 1.7, 1.5 | 9.2, 7.9, 7.0 |

The second commit starts replicas sooner and also has cheaper merges and queries; the gains were not separated.
Five runs on a busy machine, with tenants of 3,000 to 150,000 rows, gave 1.0 to 1.5 times, at a send delay of up to 5.5 ms. In one of them, the others' slow queries clustered at the tenant's merges and at the replicas' loads.

## The forwarding hop

With 200 namespaces of 100 rows, where the search is cheap, one node answered 6,850 queries a second per core and three
3,810 (one run each, busy machine). In the profile of three nodes the kernel has a quarter of the time, and no function of
the HTTP client, the router or the middleware reaches 1%. The hop is a second HTTP exchange, with no single cost to remove.
Multiplexing queries on one connection would save system calls only where two nodes exchange several at once, which
is rare in a large cluster, so it was not built. Busy namespaces avoid the hop through their replicas.
With those loaded (`--nodes 3 --cores-per-node 1 --namespaces 1 --warmup 4s`), alternating runs on a busy machine showed no change:

| Queries a second per core | `a544f0d` | `77be262` |
|---|---|---|
| Vector | 3,070, 3,080, 2,940 | 2,890, 3,260, 2,940 |
| Mixed | 1,920, 1,900, 2,310 | 2,310, 1,970, 1,880 |

## What failed

- **One queue for all polls.** A query went to the back after every wait, and in the simulation some
  took 40 s while new ones got a 429. Now one new query at a time joins the queue, so started ones finish first.
- **Refusing after a wait of 500 ms.** After a cache loss on real machines, the queries that had waited
  for one storage read resumed together, and 118 were refused. The queue must now also be 5 s old.

## Request bodies

A request waits for its namespace's share before the node's budget. A share is half of the budgets for
small bodies. Large bodies keep their 96 MiB, which one namespace's ingest needs, and the node has 32 MiB
more for the others. A body above 32 MiB can still wait for a stalled upload, which ends after 60 s.

## An earlier run

These ran on an oversubscribed machine; [the manual](../docs/performance.md) has the current figures.

`coldtier bench run hot-tenant --cores-per-node 2 --namespaces 4 --warmup 2s --duration 5s --connections 8`: three nodes, 50,000 rows a namespace,
and 200 queries a second from the other tenants. The goal is that their p99 at most doubles.

The columns are **not comparable**. `baseline` ran three times on an otherwise idle machine (32 cores, AMD EPYC), with text in all 16 expensive
subqueries. Commit `1ffcbcd` ran once, on a 32-core machine with a load average of 26, where other processes shared the nodes' cores.

| The tenant | Others' p99 ms, `baseline` | Others' p99 ms, current | Ratio to idle, current |
|---|---|--:|--:|
| Is idle | 7.2, 7.5, 8.5 | 13.9 | |
| Sends half of all traffic | 9.5, 10.6, 10.6 | 8.3 | 0.6 |
| Sends the most expensive queries | 8.9, 10.4, 10.6 | 19.1 | 1.4 |
| Saturates the cluster | 29, 32, 33 | 54 | **3.9, missed** |
| Bulk-loads | 20, 23, 23 | 183 | **13, missed** |

No query of another tenant failed, and no answer was stale or wrong. Of the expensive queries, 229 got a 429 and 49 an answer.
The cause of the two misses has not been separated from the machine's load. The tenant's HTTP traffic and request bodies still
run at normal priority on the request threads.
