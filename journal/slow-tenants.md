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

## The first slow query of each namespace

A function of a read is now measured while it runs, through the CPU clock of its thread. At 100 ms its namespace becomes slow, and it exchanges its permit for one of a second queue,
which has its own threads. The waiting functions of that namespace follow it. So a permit of the ordinary queue returns after 100 ms of CPU time, whatever the others send.

| If the second queue is full | Verdict |
|---|---|
| Park the thread | Not built. Each parked query keeps a thread and its working memory, so some number of namespaces would still exhaust them |
| Restart the plan later | Not built. Every driver of a plan would need it, and the restart would wait in the same full queue |
| **Refuse the query, but only once another namespace waits for its thread** | Chosen. Dropping the handler cancels the plan |

The wall clock would have been simpler, but a saturated node would then refuse ordinary queries. `tests/faults/slow_queries_refuse_other_namespaces.py` answered 0 of 20 short queries before, and 20 of 20 in both runs after.
Each new namespace can still cost the others 100 ms of one thread, once a minute.

## Light tenants

A tenant was heavy above a sixth of the cores, so one with 16 namespaces never was. The threshold now follows the ranking of the loads: it is half of the load at which the running sum passes two thirds
of the total. API keys are ranked too, and a light key does not yield to the light namespaces of a heavy one.

**Two wrong settings,** both found before any gain was measured. A ranking from half of the cores on never started on small namespaces, whose handlers get half of a saturated node's time.
And a budget of a third of the total made the busiest ordinary namespace heavy beside a tenant with half of the load.

Under one key, a namespace below a sixtieth of the cores is always light, so a tenant with over 60 equal ones is not separated from the others. It then gets its turns by namespace.

**No gain in latency has been shown.** `hot-tenant --tenant-namespaces 16` ran once with and without the first setting, at a load average of 75 and a send delay of up to 11 ms. The others' p99 was 4.3 and 5.2 times
their idle one without it (saturating and expensive queries), and 4.7 and 8.2 times with it. None of their requests failed. The final setting has only unit tests.
