# Reads before builds

This follows [failures-at-peak.md](failures-at-peak.md).

## Problem

When two of six nodes failed at half of their capacity, up to 378 of 20,000 queries through the others failed. The survivors had only been known to be "short of CPU time".

## Where the time goes

Each thread's CPU time and each query's latency, by half second, in two runs of `failure` at 2,200 queries a second on a Xeon. The nodes had used 51% of their cores. Shares are of the busiest survivor's one core.

| Seconds after a kill | Request threads | Other threads | Slowest query, ms |
|---|--:|--:|--:|
| Before it | 45% to 60% | 2% to 27% | 24 |
| 0 to 3.5: reads use storage, and writes wait | 62% to 86% | 2% to 8% | 424, and then under 200 |
| 3.5 to 6.5: the writes resume | 52% to 63% | **21% to 39%** | **2,155** |
| Later | 50% to 60% | 4% to 36% | 102 |

**Wrong guess:** that the stalled reads were the backlog. They drain within half a second. Three other causes made the slow and failed queries:

1. **Builds kept their share.** The saves that had waited for 4 s fill the tails at once. Flushes took 15% to 23% of a core and bulk writes up to 22%, since each thread at nice 3 gets a third of what a request thread gets.
2. **Turns by tenant gave a few namespaces the whole backlog.** The median stayed at 160 ms while the busiest namespaces waited 2 s.
3. **The resumed nodes forwarded their own backlog,** 64 reads each. Those are mostly of the busiest namespaces too, and the allowance of a failover had ended. That failed 437 to 1,470 queries through the other nodes, after the period that the target covers.

## Options

| Option | Verdict |
|---|---|
| A lower priority for builds | Rejected before: bulk writes miss their deadlines under a lasting overload, and a thread cannot return from it |
| Stop the threads with a signal | Not built. One could stop while it holds a lock of the allocator |
| **Builds wait at their start and before each output, while reads wait over 20 ms for a thread** | Chosen. The time is earned without a backlog, up to 2 s, so a lasting overload is as before |
| Reads of a failover go by age from their arrival | Built first. The reads that had arrived just before the failover starved, and got 429s |
| **They go by age after waiting 150 ms, unless the queue refuses** | Chosen. A tenant with a shorter queue delays nobody |
| **The allowance lasts 15 s instead of 5, and also starts on the successor** | Chosen. One refusal at second 7 made a queue standing, which refused 100 more |
| A resumed node forwards 8 reads at a time, each counted for at most 50 ms | Built first. It does not bound the reads in flight to a slow peer |
| **Each of its 64 reads counts eight times for its first 30 ms** | Chosen |
| Four times the permits for forwarding | Built, and dropped unmeasured: its runs had too much other load |
