# Refusing before the HTTP library

This follows [load-shedding.md](load-shedding.md) and [request-overhead.md](request-overhead.md#the-roofline-of-overload).

## Problem

Goodput at eight times the capacity was known as 40%, from a busy machine. On a quiet one, where the capacity is higher, the node collapsed: 3%, 10% and 25%,
with up to 48,000 attempts that got no response.

A node that answers a query in Q and refuses one in R keeps (1 - F r) / (1 - r) of its capacity at F times that load, where r = R / Q. At r = 1/8 nothing is left.

## Where the time went

Shares of one core at 7,500 requests a second, in single profiles on a busy machine. Symbols are grouped by crate, so the rows also contain the part of the answers.

| Part | Before | After |
|---|--:|--:|
| Plans | 14% | 32% |
| Builds and commits | 10% | 8% |
| Kernel | 19% | 14% |
| hyper and its buffers | 13% | 7% |
| Tokio | 11% | 7% |
| Allocations and copies | 9% | 7% |
| Routing, request layer and admission | 13% | 9% |
| Other, which is mostly inlined parts of plans | 11% | 16% |
| Open connections | 4,370 | 1,400 |
| Refusals by the limit on reads, instead of a queue | 37% | 94% |
| Goodput | 28% | 58% |

So a refusal cost about 80 microseconds, against 37 in the earlier profile. Three effects reinforced each other:

1. **The limit on reads made only a third of the refusals.** Its floor is 32 reads a core. Once refusals slowed the node, the standing queue predicted over 25 ms for fewer than that, and refused first: after the ticket, the body budget, routing and two boxed futures.
2. A client opens a connection whenever none is idle, so slow refusals leave thousands. Their buffers and states miss the processor's caches.
3. Above 2,048 connections each read takes 4 KiB, so a query arrives in three frames.

**Wrong guess** of the earlier entries: that R is a constant.

## Changes

| Option | Verdict |
|---|---|
| A lower floor for the limit | Not built. At 8 reads, four busy tenants leave none for a fifth |
| **A read that has passed the limit is not refused for its predicted wait** | Chosen. It still times out after 100 ms, which lowers the limit |
| A shorter path inside hyper's service | Not built. It keeps hyper's part and the cold buffers |
| **A stream below hyper that answers excess queries itself** | Chosen |

The two were measured only together: the second acts only on refusals by the limit, which the first makes common.

The stream had been rejected because two parsers can disagree, and because it repeats authentication and metrics. It uses hyper's own parser, follows only a single `Content-Length`, and stops
for good at any other framing. It refuses only a complete request, after every earlier response has been flushed, and leaves every other error to the request layer. It reads into one buffer for each thread.
Its response has no `Date`.

## Results

`overload --nodes 1 --cores-per-node 1 --namespaces 2 --rows 20000 --warmup 5s --duration 8s --recovery 8s --factors 2,8`, three runs on a quiet machine. The versions ran an hour apart,
and the later one also has other changes of that hour. The capacity was 1,290 to 1,480 queries a second in both.

| | Before | After | Target |
|---|---|---|---|
| Goodput at factor 2 | 51%, 57%, 57% | **71%, 66%, 69%** | 80% |
| At factor 8 | 3%, 10%, 25% | **16%, 23%, 27%** | 80% |
| Slowest refusal there, ms | 5,013, 2,542, 1,000 | 880, 798, 795 | 1,000 |
| Attempts without a response | 48,317, 496, 0 | 0 | 0 |
| Normal within 3 s after factor 8 | One run | Two runs | |
| Final capacity | 835, 914, 1,121 | 816, 782, 759 | |

The collapse is gone, and the target is still missed, for two reasons.

- **The capacity itself falls** by over 40% during a run, as edits add segments and deletions. Factor 2 keeps 119% to 124% of the final capacity. No run was normal after factor 2, where the load is then about 85% of it.
- **At 11,400 refusals a second they take about two thirds of the core**, by the answers' share of the final capacity: 55 to 65 microseconds each, including the bodies of refused writes, which hyper still reads. The busy machine kept 58% because its
  queries were slower, so that factor 8 was only 7,500 a second. The kernel alone takes about 18 microseconds there, which at 11,400 a second would leave 79% if nothing else cost anything.

So 80% needs refusals before the node, as by a rate limit in the load balancer. In the node, the next steps are early refusals of writes, and polling the socket outside hyper's future.

## Not a regression

Release 0.3.0 was known for 91% to 67%. That was one run with 12 namespaces of 50,000 rows and a capacity of 865 queries a second. With two namespaces, as here, [one node](figures-until-0.3.0.md#faults-and-overload)
had already kept only 61% to 82% and 25% to 35%. A lower capacity means fewer refusals, and with more namespaces each gains segments more slowly. The two releases have not alternated on one command.

Three [later runs](reads-before-builds.md#outside-a-failover) of the command above, without any change to refusals, kept 59% to 81% and **18% to 66%**. Their final capacity was 65% to 93% of the first.
The generator had cores of its own, and its send delay had a p99 under 10 ms.

One profile at factor 8 on a Xeon with other load, at about 5,400 refusals and 300 answers a second:

| Part | Share of the node's CPU time |
|---|--:|
| Answers, without HTTP | 37% |
| Merges, builds and commits | About 23% |
| Sockets in the kernel, mostly for refusals | 16% |
| The stream that refuses, and hyper | About 7% |

So a refusal took about 35 microseconds there, over two thirds of it in the kernel, and not the 60 that were inferred above. After the first second, over 95% of the finally refused queries were refused on arrival. An answer took 1.0 ms, where the first second of the run
had needed 0.8 ms for everything. The segments that edits add, and the writes themselves, cost more goodput than the refusals do.

## The node-loss test

`node_loss_workload_writes_a_record_that_check_accepts` gets 429s beside other jobs. It sends 1,000 operations a second, which take about 5 CPU seconds on each node.
Its workload ran on six cores with busy processes, once for each cell. The counts are the 429s among about 5,000 records:

| Busy processes | 0.3.0 | Before | After |
|--:|--:|--:|--:|
| 8 | 0 | | 44 |
| 24 | 2,944 | 3,172 | 4,770 |

Release 0.3.0 fails it too, with the same CPU time, so the test is a real overload on shared cores. Single runs cannot exclude a smaller regression.
