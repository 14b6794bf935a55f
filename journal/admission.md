# One admission point

## Problem

After 20 s at eight times a normal load, 0.5% of the queries and no file saves succeeded a minute later. Five mechanisms each had
a first-in, first-out queue: CPU accounts, two pools of query memory, a result budget, body budgets and the backlog after a pause.
They refused after 5 to 30 s, if at all. Thousands of queries waited with their plans, the governor gave their memory to them
instead of the cache, and so more queries missed. A regex query also ran for 15 CPU seconds after its client had left.

## Design

One type, `FairQueue`, now guards every resource, and a request reaches them through its `Ticket`. [The manual](../docs/operations.md) has the rules.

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
Queries a second of one core, in single concurrent runs of a `dev` build on a busy machine (`--rate 800`):

| Share of the cores | Unlimited | 17% | **5%** | 1.7% |
|---|--:|--:|--:|--:|
| 1,500 offered | 493 | 656 | 1,034 | 913 |
| 5,900 offered | 211 | 391 | 528 | 302 |

**Wrong guess: one runnable poll a core,** which the earlier design had too. It was only ever measured on one core. On five machines of four
cores, queries queued and got 429s while the nodes were half idle: a permit is idle while its next holder is woken. Light tenants made
it worse, because they now yielded too and shared the two permits that were left. One namespace on four threads of a busy machine, at the same time:

| Polls a core | 1 | 2 | 4 | 100 |
|---|--:|--:|--:|--:|
| Queries a second | 3,093 | 5,008 | 5,130 | 5,078 |

It is now 4, and light tenants yield only if together they use a third of the cores.
Beside a saturating tenant, the others' p99 went from 8.0 to 22.3 ms, and with release 0.1 from 10.6 to 20.2 ms (one run each, busy machine).

## Results

Three alternating runs on a quiet machine, of release 0.1 and of commit `4423109`, which precedes the write share and the 4 polls a core.
`overload --cores-per-node 1 --warmup 6s --duration 10s --recovery 14s --factors 2,8`. The single-node runs of release 0.1 timed out once.

| Workload | Factor | Release 0.1 | `4423109` |
|---|--:|---|---|
| Cold fleet, one node: queries a second | 2 | 203, 250 | 268, 265, 268 |
| | 8 | 19, 12 | 255, 334, 312 |
| Its refusal p99; recovery; peak memory | 8 | 10.5 s; none; 1,180 MiB | 0.83 s; 2 to 3 s; 832 MiB |
| Warm mix with writes, one node: goodput | 2 | 16%, 16% | 56%, 58%, 54% |
| | 8 | 4%, 10% | 11%, 11%, 10% |
| The same, three nodes | 2 | 69%, 89%, 71% | 111%, 71%, 62% |
| Its refusal p99 | 2 | 14 to 25 s | 0.8 s |

Three nodes at factor 8 kept 40 to 54%, against 51 to 62%, but the load generator fell seconds behind. No run of the mix was normal within 9 s.
With the final version, the test under "Problem" has no 429 from 10 s after the overload on, and its usual latency after 20 s. Then 98% of the queries and all saves succeed in time.

With one tenant sending half of 700 queries a second (six namespaces, three nodes of two cores), the others' p99 rose from 6.0 to 6.9 ms to 8.3 to 11.1 ms.
Release 0.1 did about the same, so this did not reproduce the tail of 32 ms that was once seen with 300 namespaces.

## Compaction debt

With the write share and 4 polls a core, the mix still did not recover: 5 to 12 s after factor 2, 73 to 91% of the file saves failed in three of four runs.
Saturating queries leave merges 9% of a core. Segments accumulate, and the flush of a full tail queues behind a large merge on the one background thread.
Refused writes were also retried four times, and so arrived during the recovery. There are three changes:

1. The retry budget also covers the writes of the namespaces that overload the node. Other writes keep their retries, which bulk loads need.
2. Merges of up to 4 MiB, which include flushes, run on the pool of bulk writes.
3. An overloading namespace gets no writes while it is above half of its object limit. Its write share is checked again after the wait for body memory.

`overload --nodes 1 --cores-per-node 1 --namespaces 2 --warmup 6s --duration 10s --recovery 12s --factors 2,8`, single runs on a busy machine.
The builds without LTO are incremental, and their second run has `--rate 1000`. All runs under "After" but that one also had the first form of the losing pool below.

| | Factor | Before | After |
|---|--:|---|---|
| Goodput, `release` | 2 | 57%, 64% | 75%, 87% |
| | 8 | 25%, 33% | 14%, 49% |
| Goodput, without LTO | 2 | 46%, 90% | 73%, 73% |
| | 8 | 22%, 32% | 37%, 37% |
| Recovery, all four runs | 2 | None within 7 s | 4 s, 5 s, 7 s, none |
| | 8 | None | None |
| Failed saves, 5 to 12 s afterwards | 2 | 91%, 73%, 0%, 89% | 0% in all |
| | 8 | 0%, 2%, 2%, 6% | 0%, 0%, 3%, 9% |
| Failed queries, 5 to 12 s afterwards | 8 | 8%, 12%, 0%, 2% | 0.2%, 0%, 11%, 5% |
| Longest refusal | 8 | 10.3 to 11.2 s | 9.3, 2.7, 1.7, 1.7 s |

At factor 8, the generator's send delay had a p99 of up to 134 ms, and three `release` runs had attempts that failed without a 429 or 503 (up to 7%).
Loading 100,000 rows did not get slower (6,100 and 6,700 rows a second, one run each, with the losing pool). The p99 of `steady` was 17.4 ms before and 19.2 ms after, which is within this machine's noise.

Each step was run once, with `--rows 20000 --rate 2000`, about twice the capacity of those builds. Only the third one raised the goodput:

| Steps | Goodput at factors 2 and 8 | Other effect |
|---|---|---|
| None | 965, 280 | |
| 1 | 787, 255 | Refusals in the 3 s after factor 2: 1,600 instead of 4,400 |
| 1 and 2 | 590, 152 | None by itself. With the losing pool, saves were acknowledged in every second after factor 2, instead of stopping for 7 s. |
| 1 to 3 | 878, 362 | Longest refusal 3.2 s instead of 10.7 s |

**Wrong guess: that merges need a higher priority.** A pool at the priority of bulk writes took the merges above half of the object limit, and then all merges
of edits from four objects on ([the patch](../experiments/urgent-merge-pool.patch)). It took up to 26% of the core during the overload, which is the run with 14%,
and the second form did not recover sooner.

**Wrong guess: that the measured capacity is sustainable.** It comes from 6 s on compact namespaces. At half of it, with no overload, the core is already 82% busy,
and at factor 1 the goodput is 66%. So factor 2 is about three times the sustainable rate, and the recovery has a fifth of a core for its debt.
At factor 8, the request thread takes 85% of the core. In a profile of 13,000 refusals a second, the kernel had 26% of the samples, the index 28%, and no function over 4%.

## Later changes

[Load shedding](load-shedding.md) replaced the write share and steps 2 and 3 of "Compaction debt".
