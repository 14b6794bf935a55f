# A query is admitted once on each node

## Problem

Each session and each task of a query had a ticket of its own, and was admitted like a new request. Three bugs followed, none of which needs a fault:

- A task that waited 750 ms behind the other tasks of its query was refused, so a query with more work than that failed on every attempt.
- A session used the budget of queries, of which its coordinator held the tenant's share.
- The opens of sessions were detached, and computed for a minute after their client had left.

## Design

The tasks of one query on one node form a `TaskGroup`, which is the only source of their tickets. It gives them the query's key and deadline.
A worker finds the group by the upper half of `query_id`, so task messages are unchanged, and the request of a session has one trailing field.

| Question | Options | Choice |
|---|---|---|
| When is a query admitted? | At its first permit of any queue; once for each resource | Once for each resource. The first queue is that of request threads, which seldom refuses, so scattered queries could otherwise not be shed |
| What does the window bound? | Tasks; functions on the pool | Functions, one for each core. A window of tasks would serialize the storage rounds of a cold query of 256 namespaces |
| Which memory does a task use? | Its coordinator's reservation; a budget for each level | A budget for each level. A remote session cannot use the reservation, and two coordinators that wait for each other's sessions would deadlock |
| How does an open end? | With its attempt; after a delay | After 500 ms. A session whose open is cancelled during its reply stays for 60 s, and one missing namespace of 256 would cause that for many |

Only the chosen options were built. A task keeps its own position in the queues: with that of its group, one that needs more memory would wait behind all of its unstarted siblings, while it holds its earlier rounds.

The memory of open sessions is still acquired outside the group. Queries hold it while they wait for more, so that wait must stay bounded.
One query [fits in it](bugs/many-overlays-refuse-their-query.md) by itself.

## Spawning

The modules that run queries start a task only through `TaskGroup::spawn_task`, which ends it with its caller. A test of their source forbids the other ways.

| Not built | Why |
|---|---|
| A `Runtime::spawn` that requires a ticket or a marker of background work | Any caller could pass the marker, in about 85 places |
| Clippy's `disallowed-methods` | The list applies to the whole crate, and allowing it elsewhere would also allow the method that it already forbids |

## The generated test

`request_limits` sends 28 kinds of query at their limits and past them: alone, on the other routes, with a token, with an overlay, scattered, and in 256 namespaces.
It checks the first attempt, the peak of allocated memory, another key's queries, and a disconnection. It found four bugs, all in queries of many namespaces.

A function on the pool takes a fixed virtual time, and a poll none. So the test shows that the queues are fair, but not what a long function or poll costs the others.

## Cost

The budget of sessions has a guarantee of 18 MiB, by which the pool is smaller. A query of one unsharded namespace has no group, and `main_job_cost.rs` is unchanged.
