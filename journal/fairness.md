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
