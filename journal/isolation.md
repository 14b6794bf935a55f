# What delays a light tenant

This follows [fairness.md](fairness.md) and [slow-tenants.md](slow-tenants.md).

## Problem

Beside a saturating, expensive or bulk-loading tenant, the others' p99 rose 2 to 10 times. No cause had been isolated.

## Causes

**Batches of heavy polls.** A profile with the tracepoints of `epoll_wait` and `futex` showed the CPU time between two polls of the sockets: 3 ms or more for 56% of the time, and up to 14 ms.
Each core has 4 to 8 permits, and Tokio resumes all tasks that have yielded at once. A forwarded query waits so three times.

**The kernel's scheduler.** A trace of `sched_switch` during a bulk load showed request threads that were runnable for 13 to 26 ms while threads at nice 3 ran. EEVDF lets a thread preempt only if it is not ahead of
the weighted mean, and that mean moves by up to a slice whenever another thread starts or sleeps. The low priorities had slices of 20 ms, and up to 16 threads at nice 3 outweigh two request threads.

**Wrong guess:** that a long slice for them, which lets others preempt, can only help.

## Options for the polls

`hot-tenant --nodes 2 --cores-per-node 2 --namespaces 8 --rows 15000 --rate 200`, three runs on a quiet machine. The idle p50 is 1.4 ms and the p99 5.0 to 5.5.
The load generator and the store had two cores, so some of the tail is theirs. `experiments/isolation-switches.patch` has the variants, for `31cb561b`.

| Beside a saturating tenant | Others' p50, ms | Their p99 | The tenant's queries a second |
|---|---|---|---|
| Before | 3.1, 3.0, 2.6 | 30, 16, 11 | 3,332, 3,137, 2,969 |
| **One heavy poll between two polls of the sockets** | 1.8, 2.0, 1.8 | 24, 18, 16 | 3,464, 2,799, 2,817 |
| The same with 2 permits a core | 1.8, 2.0, 1.8 | 87, 15, 12 | 2,893, 2,733, 2,926 |
| Heavy tenants' plans on the throttled pool | 1.8, 1.9, 1.7 | 39, 15, 11 | 2,574, 1,949, 2,535 |

The pool costs a quarter of the throughput, and gains no more. Exclusive turns are taken only within a second of a light read, so a node without one pays nothing.
In their first form the task that resumed first won, which reordered a tenant's queries; the oldest wins now. No variant moved the p99.

## Options for the scheduler

One node of two cores on Linux 7.3. A probe changed the attributes of its threads every 0.5 s, so the variants alternate within one run, with about 1,200 queries each. The second row and the last two are from a second run, whose first row was 1.8 and 7.9. p90 and p99 in ms:

| Variant | Beside a bulk load | Beside expensive queries of 8 namespaces |
|---|---|---|
| Before | 1.9, 8.0 | 4.4, 14.9 |
| Request threads have a slice of 0.3 ms | 1.4, 6.8 | |
| **And the others 1 ms** | 1.9, 7.4 | 2.4, 6.1 |
| The upload threads at nice 10 | 1.6, 7.5 | 4.0, 13.5 |
| Request threads at nice -9 | 0.9, 4.7 | 1.6, 12.2 |
| The same with the short slices | 1.0, 4.9 | 1.7, 7.1 |
| Short slices, and all low priorities 9 lower | 0.9, 4.2 | |
| `SCHED_IDLE` for them | 0.9, 3.9 | |

Only a greater ratio of the weights helps against a bulk load. As a constant it would leave writes 6% and merges 1.4% of a saturated core, and an unprivileged thread cannot return from a lower priority.
So it needs `CAP_SYS_NICE`, which the deployment drops, and a rule that ends the boost when the request threads are busy or share their cores. That was not built.

## First slow queries of many namespaces

A namespace is known as slow only after 100 ms of CPU time, and until then took equal turns with the others of its key. With two and four busy processes on the node's cores, the other namespace lost 2 and 10 of 20 queries.
Release 0.3.0 loses all 20 even without them.

| Option | Verdict |
|---|---|
| Demote a function after 200 ms of wall time while others wait | Not built. A saturated node would refuse the started queries of large namespaces |
| **Namespaces without an answer in the last minute count as a separate key** | Chosen. An active namespace then has the reserve, however many they are: none of 20 lost, in two runs with two busy processes |

A namespace that is as unknown as the slow ones still competes with them. Only queries that can be suspended would close that gap.

## Results

The command above with exclusive turns and short slices, and again with `--namespaces 24 --tenant-namespaces 16 --rows 5000`. Three runs each on a quiet machine, with Linux 6.18. The others' p99 in ms; none of their queries failed.

| Tenant's namespaces | Version | Idle | Half of the traffic | Saturating | Expensive | Bulk load |
|--:|---|---|---|---|---|---|
| 1 | Before | 5.5, 5.5, 5.0 | | 30, 16, 11 | 18, 12, 10 | 25, 30, 41 |
| | After | 7.8, 8.5, 7.8 | 7.2, 7.9, 7.1 | 14, 11, 13 | 12, 11, 13 | **19, 21, 19** |
| 16 | Before | 4.3, 4.7, 4.2 | | 23, 41, 25 | 29, 27, 24 | 18, 13, 12 |
| | After | 4.7, 6.1, 4.8 | 5.2, 6.3, 6.3 | **20, 33, 25** | **14, 21, 28** | **17, 21, 16** |

With one namespace, only the bulk load now exceeds twice the idle p99. **Part of that is a higher idle p99**, whose cause is unknown: the versions ran an hour apart, and the later one has other changes.
In the bulk phase the generator's own send delay has a p99 of 8 to 14 ms.

With 16 namespaces under one key, each has about the load of the others' busiest one, so no ranking by load separates them. A tenant with its own key was not measured.
