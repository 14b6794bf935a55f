# Reads before builds

This follows [failures-at-peak.md](failures-at-peak.md).

## Problem

When two of six nodes failed at half of their capacity, up to 378 of 20,000 queries through the others failed. The survivors had only been known to be "short of CPU time".

## Where the time goes

Each thread's CPU time and each query's latency, by half second, in one run of `failure` at 2,200 queries a second on a Xeon with other load. The nodes had used 51% of their one core each. The kinds of threads are from a second run.

| Seconds after a kill | Request threads | Other threads | Slowest query, ms |
|---|--:|--:|--:|
| Before it | 29% to 60% | 0% to 27% | 24 |
| 0 to 3.5: reads use storage, and writes wait | 36% to 86% | 2% to 39% | 424, and then under 200 |
| 3.5 to 6.5: the writes resume | 42% to 81% | **Up to 39%, on up to three nodes at once** | **2,155** |
| Later | 49% to 61% | 2% to 36% | 102 |

**Wrong guess:** that the stalled reads were the backlog. They drain within half a second. Three other causes made the slow and failed queries:

1. **Builds kept their share.** The saves that had waited for 4 s fill the tails at once. Flushes took 15% to 23% of a core and bulk writes up to 22%, since each thread at nice 3 gets a third of what a request thread gets.
2. **Turns by tenant gave a few namespaces the whole backlog.** The median stayed at 160 ms while the busiest namespaces waited 2 s.
3. **The resumed nodes forwarded their own backlog,** 64 reads each. Those are mostly of the busiest namespaces too, and the allowance of a failover had ended. That failed 437 to 1,470 queries through the other nodes, after the period that the target covers.

## Options

| Option | Verdict |
|---|---|
| A lower priority for builds | Rejected before: bulk writes miss their deadlines under a lasting overload, and a thread cannot return from it |
| Stop the threads with a signal | Not built. One could stop while it holds a lock of the allocator |
| **Builds wait at their start and before each output, while the reads of a failover wait over 20 ms for a thread** | Chosen. The time is earned without a backlog, up to 2 s |
| The same for any backlog | Built first. See [its cost](#outside-a-failover) |
| Reads of a failover go by age from their arrival | Built first. The reads that had arrived just before the failover starved, and got 429s |
| **They go by age after waiting 150 ms, unless the queue refuses** | Chosen. A tenant with a shorter queue delays nobody |
| **The allowance lasts 15 s instead of 5, and also starts on the successor** | Chosen. One refusal at second 7 made a queue standing, which refused 100 more |
| A resumed node forwards 8 reads at a time, each counted for at most 50 ms | Built first. It does not bound the reads in flight to a slow peer |
| **Each of its 64 reads counts eight times for its first 30 ms** | Chosen |
| Four times the permits for forwarding | Built, and dropped unmeasured: its runs had too much other load |

## Results

The command of [failures-at-peak.md](failures-at-peak.md#six-nodes) with `--failures kill-zone,pause-zone`: three alternating runs on a quiet EPYC, with traffic seeds 1 to 3 and other workloads on its other cores.
The nodes used 45% to 52% of their cores. Cells are the slowest query through the others, in ms. Builds were still suspended for any backlog.

| Version | Killed | Paused | After the killed nodes' return | Failed queries |
|---|---|---|---|--:|
| `a305253f` | 377, 402, 413 | 685, 503, 563 | 485, 190, 479 | 0 |
| **All changes** | 368, 371, 392 | 491, 591, 559 | 193, 192, 205 | 0 |
| Without suspended builds | 383, 469, 371 | 593, 523, 471 | 188, 462, 465 | 0 |
| Without the order by age | 417, 403, 381 | 530, 684, 520 | 172, 168, 478 | 0 |
| A threshold of 5 ms | 366, 396, 388 | 568, 540, 545 | 464, 529, 463 | 0 |

Writes resumed after 4.0 to 4.5 s, against 4.1 to 4.8. In all versions, up to 2 of about 1,250 saves failed; their errors were not recorded. No checked answer was wrong.

**These runs show no gain, because the earlier version did not fail in them.** Why it failed in four of six incidents of the earlier entry is not known. A survivor has a backlog only if it is saturated,
which depends on where the busiest namespaces land. So no change has a measured gain by itself, except the order by age in a unit test.

The only evidence of a gain is one pair on the busy Xeon at 52%, with the first forms of all changes and the further permits for forwarding:

| | Killed: failed | Paused: failed; slowest ms | After the resume: failed |
|---|--:|---|--:|
| Without | 100 | 305; 1,810 in the first 5 s | 783 |
| With | 120 | 0; 541 | 0 |

The 120 led to the later forms of two changes. Five further runs lost their cores to other processes, and failed queries even before any fault.

## Outside a failover

The same three runs, while any backlog suspended builds:

| | `a305253f` | Suspended builds |
|---|---|---|
| p99 of a deploy of four nodes at 1,500 queries a second, with kept disks and a drain delay of 1 s, ms | 12.8, 12.8, 13.2 | 17.9, 13.6, 13.3; with 5 ms: 15.1, 12.9, 11.7 |
| The mix on saturated nodes, queries a second and core | 770, 772, 734 | 779, 793, 715 |
| Its slowest branch switch, s | 11.7, 10.8, 6.9 | **15.8, 16.6**, 2.3 |
| Goodput at twice the capacity | 79%, 81%, 59% | 81%, 85%, 87% |
| At eight times | 49%, 18%, 66% | 48%, 47%, 58% |

**Wrong guess:** that it would also lower the tail of a deploy. The higher goodput is at least partly 2 s of deferred merges in an overload of 8 s, and a branch switch came near its deadline. So builds are suspended only during a failover.
