# Fairness between namespaces

## Problem

Short queries run on the request threads. With `baseline`, one namespace that kept 24 queries in
flight took the others' p99 from 7 to 8 ms to 29 to 33 ms (three nodes of two cores, idle machine).
One stalled upload could also hold a node's whole budget for request bodies.

## CPU

Only the last option was built.

| Option | Verdict |
|---|---|
| A semaphore per namespace | No effect: a short query never waits while it holds a permit, so the queue forms in the executor. |
| A fixed rate limit | It wastes idle cores, and query costs differ by orders of magnitude. |
| A second, low-priority Tokio runtime | Storage connections opened there would serve other namespaces at low priority. |
| **Measure each namespace's polls, and move a heavy one's to a low-priority pool** | Kept. It covers parsing, search and encoding, and the kernel preempts long queries. |

The pool has three threads a core, of which a namespace may use one a core, so heavy namespaces also
share by preemption. Bulk writes have a low-priority pool of their own.

The handoff costs a short query about 1.6 times its CPU time, in two thread wake-ups. It is therefore
skipped while no other namespace has light requests. With contention it remains: four namespaces that
saturate one thread reach about 1,230 queries a second per core, against 2,400 for one. Running
several polls per wake-up is the next step.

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
