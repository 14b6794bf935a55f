# Slow queries of many namespaces

## Problem

One tenant kept 32 slow regex queries in flight over 16 namespaces, on a node of two threads. Another tenant's saves then failed. Beyond half of the foreground threads, a small write ran on the
throttled pool, in which queries could hold every thread. A pool cannot preempt a function.

## What reads and writes shared

| Resource | Now |
|---|---|
| The throttled pool. The three queues that fed it admitted 7 functions a core and their reserves, to 3 threads | A pool for each queue, with a thread for every permit. That adds about 5 mostly idle threads a core |
| The foreground pool. With an odd number of cores, both halves were rounded up | It has an even number of threads |
| The budget of bodies above 512 KiB, which a query holds until it ends | Separate for reads and writes |
| A peer's share of the forwarding connections | Separate for reads and writes |
| Memory | [A guarantee](memory-budgets.md) for queries and small writes |

Accepted connections stay shared, since their kind is unknown until a request arrives.

## Under one API key

The other tenant's queries also need a thread, and its filters a scan thread. The reserve served only other keys.

| Option | Verdict |
|---|---|
| Exclude heavy tenants from the last threads | 16 namespaces that share two cores are each below the threshold, and a load decays while its tenant waits |
| Any tenant that holds nothing may use the reserve | Ten waiting slow namespaces hold nothing either |
| **Tenants with a function of over 100 ms in the last minute count as a separate key** | Chosen. Every queue's rules for keys then apply, without a new rule |

With 40 short regex queries of the second tenant under the same key, on a busy machine, one run each:

| | Rows in each namespace | Answered |
|---|--:|--:|
| 0.3.0, after 20 s | 50,000 | 3 |
| Now, after 20 s | 50,000 | 2 |
| Now, after each slow namespace had finished a query, which took 18 s | 20,000 | 39 |

**Wrong guess:** that the first slow query of each namespace would not matter. Until it ends, the namespace counts as ordinary and competes for the reserve, which probably explains the second row.
Closing that gap needs queries that yield their thread. Saves do not depend on this rule: all 40 succeed from the start, with either key.
