# One admission point

## Problem

After 20 s at eight times a normal load, 0.5% of the queries and no file saves succeeded a minute later. Five mechanisms each had
a first-in, first-out queue: CPU accounts, two pools of query memory, a result budget, body budgets and the backlog after a pause.
They refused after 5 to 30 s, if at all. Thousands of queries waited with their plans, the governor gave their memory to them
instead of the cache, and so more queries missed. A regex query also ran for 15 CPU seconds after its client had left.

## Design

One type, `FairQueue`, now guards every resource, and a request reaches them through its `Ticket`. [The manual](../docs/cluster.md#overload) has the rules.

| Question | Options | Choice |
|---|---|---|
| How does a query grow its memory without a deadlock? | Pools for first and later rounds with overcommit permits, as before; reserve the worst case | It queues again by its age, and only then releases what it holds. The oldest always proceeds. |
| How does a first query avoid a hot namespace's queue? | A pool for first queries, which needs a definition of "first" | A tenant holds at most as much as stays free, so five busy ones get 16, 8, 4, 2 and 1 of 32 units. |
| When is a queue standing? | After a fixed age; above a length | After its first refusal, until it is empty. A fixed number of clients whose waits stay under 750 ms never gets a 429. |
| Cache loss or overload? | Refuse after 750 ms in both | They look alike for 2 s. Misses wait 3 s until one is refused, so the first refusals of a cold overload can take that long. |
| When is the head's memory reserved? | With the first round | Before the head read, or refused queries would evict heads and use the network. |
| How does a long loop stop? | Yield points in plans | One flag, which every read and each term block checks. |

## Steps and wrong guesses

`bench run overload` offers multiples of the measured capacity from clients that retry as the SDKs do.

**Wrong guess: that bounded queues suffice.** One core, read-only, 20,000 rows, factor 4, on a busy machine, single runs:

| Version | Goodput | Recovery |
|---|--:|---|
| Queues with timeouts, newest first | 12% | None in 10 s |
| Refusal on arrival, a budget for retries, and one router instead of four layers; a `dev` build | 31% | 1 s |

Those three changes were not measured apart. A refusal after a wait took about 80 microseconds, since thousands of parked requests
are all cache misses, against 235 for a query. Four retries made 17 refusals for each answer. The kernel alone takes about 17
microseconds for an exchange, so at factor *f* no server keeps more than `1 - f * refusal / query`. With warm queries, 80% at
factor 8 is out of reach unless clients send less. A longer `Retry-After` only moves the retries into the recovery.

**Wrong guess: that separate queues for reads and writes divide the cores well.** With the mix, admitted branch switches and their
compactions took most of a core, and their backlog made file saves wait 10 s. Hence the share for the writes of overloading namespaces.

**Wrong guess: one runnable poll a core,** which the earlier design had too. It was only ever measured on one core. On five machines of four
cores, queries queued and got 429s while the nodes were half idle: a permit is idle while its next holder is woken. Light tenants made
it worse, because they now yielded too and shared the two permits that were left. One namespace on four threads of a busy machine, at the same time:

| Polls a core | 1 | 2 | 4 | 100 |
|---|--:|--:|--:|--:|
| Queries a second | 3,093 | 5,008 | 5,130 | 5,078 |

It is now 4, and light tenants yield only if together they use a third of the cores.
