# Randomized trials of abandoned writes, and the cost of a confirmation

## Problem

A load with packet loss and clock rates 8% apart [lost 1 write in 14,364 trials](bugs/small-arrival-error-reorders-writes.md), and was not kept.
`tests/faults/abandoned_writes_under_random_faults.py` rebuilds it, and adds thread pauses, clock steps and clients behind a proxy.

## Design

- Each trial has its own row, and all rows are read at the end. So no trial waits for its abandoned write's deadline, and 200 start in a second.
- A socket filter drops 2% of the packets that nodes and clients accept, since the test kernel has no `netem`. It needs no privilege.
- A preloaded library sets the rates and steps of the wall clocks. The monotonic clocks are right: only the simulation varies their rates.

## Results

Three nodes and the load shared 4 cores of a busy machine. A trial counts if its first write had no result and its second was acknowledged.

| What the node sees of the first client | 0.3.0 | With confirmations, debug build | The same, release build |
|---|---|---|---|
| Nothing: its close and all later packets are lost | 4 of 2,084 lost | 0 of 50,297 | 0 of 50,010 |
| A close, unless that packet is lost | 0 of 817 | 0 of 19,925 | 0 of 20,240 |
| An open connection, with `Prefer` | 47 of 788 | 0 of 20,086 | 0 of 19,912 |
| A request with `Prefer`, after the newer write | 403 of 403 | 0 of 9,995 | 0 of 9,966 |
| **All** | **454 of 4,092** | **0 of 100,303** in 518 s | **0 of 100,128** in 524 s |
| Second writes that got a 429, and so do not count | 0 | 143 | 1,601 |

Other tests ran on the same cores during the two long runs, and their 429s were not classified. A run of 4,194 trials had none.

**A wrong first version** paused a thread at a fixed share of its socket calls. An unanswered probe polls its socket 50 times a second, so the new nodes were mostly paused,
and 30% of the second writes got a 429. None of 6,345 was lost. A thread now runs for 200 ms between pauses. 0.3.0 lost 458 of 4,098 before that change.

## Latency of a save

`tests/proxies/measure_saves.py`: four Python SDK clients through nginx, 400 saves of 10 rows, release builds in turn, on a store with 80 ms of latency.

| Load average of the 32 cores | 0.3.0, p50 | With confirmations, p50 | 0.3.0, p99 | With confirmations, p99 |
|---|---|---|---|---|
| About 27 | 93.3, 91.3, 94.8 ms | 98.4, 98.8, 98.3 ms | 131, 133, 143 ms | 148, 150, 148 ms |
| About 55 | 92.5, 93.3, 92.4 ms | 98.2, 103.5, 103.8 ms | 139, 115, 133 ms | 149, 160, 159 ms |

So a save takes 4 to 11 ms longer, and misses the p50 of 100 ms on an overloaded machine. For a plain HTTP client on the new build, the confirmation added about 2 ms.
A distant client also pays one more round trip.

In one run each, 1,500 concurrent calls of one asynchronous Python client took 8.1 s instead of 3.5 s, and 400 took 3.3 s instead of 1.7 s (debug build against release build).
That client sends twice the requests. With 32 clients of one row, a store that paused for 4 s, and killed nodes, no kind of call failed that succeeded on 0.3.0.
