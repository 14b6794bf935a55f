# The baseline

The tag `baseline` is commit `4478a589c31f`: the first one that runs the main job end to end. Later
speed work is measured against it, with the command lines below.

## Figures

Three nodes and the simulated store on one 32-core AMD EPYC (Zen 5) virtual machine, `brief` profile.
No run had a stale or wrong answer.

Synthetic data: the range over six runs on a machine that ran only these three commands, at the same
time as each other.

| `coldtier bench run ...` | Queries | p50 ms | p99 ms | Rounds | Mean GETs | Mean MB | Recall@10 |
|---|--:|--:|--:|--:|--:|--:|--:|
| `cold --rows 100 --namespaces 64 --samples 10` | 260 | 87–88 | 96–108 | 1 | 1.0 | 0.22 | 1.000 |
| `cold --rows 50000 --namespaces 8 --samples 4` | 104 | 278–280 | 301–316 | 3 | 17.1 | 9.6 | 0.995 |
| `steady --namespaces 4 --duration 20s --warmup 3s` | 3,930 | 1.5–1.9 | 5.2–9.3 | 0 | 0 | 0 | 0.994 |

In `steady`, a file save took 92–94 ms at p50 and 186–192 ms at p99, and the store served 0.03 reads
per query.

Django (49,875 chunks, all-mpnet-base-v2): one run each, while compilers kept the load average near
100. `cold --corpus-dir DIR --namespaces 6 --samples 30`; cells are prose / code.

| Class | p50 ms | Slowest ms | Rounds | Mean GETs | Mean MB | Recall@10 |
|---|--:|--:|--:|--:|--:|--:|
| vector | 278 / 273 | 294 / 290 | 3 | 12.9 / 10.1 | 7.0 / 5.5 | 0.983 / 0.990 |
| keyword | 269 / 269 | 281 / 284 | 3 | 10.3 / 8.3 | 3.0 / 4.1 | exact |
| filtered | 279 / 279 | 290 / 302 | 3 | 15.4 / 14.3 | 9.5 / 9.0 | 0.997 / 0.997 |
| hybrid | 280 / 277 | 291 / 286 | 3 | 19.6 / 13.3 | 10.2 / 8.9 | 1.000 / 1.000 |
| opposing-10 | 280 / 281 | 299 / 320 | 3 | 19.9 / 17.0 | 10.1 / 9.4 | 0.993 / 0.997 |

`steady --corpus-dir DIR --namespaces 3 --duration 30s` gave a warm p99 of 12.4 ms over 5,861 queries.

## Distance from the targets

The promises hold: cold p99 is under 600 ms, warm p99 under 50 ms and recall above 0.9.

| Target | Baseline | Cause |
|---|---|---|
| Cold p99 300 ms at 50,000 rows | 301–316 ms | 240 ms of latency; the rest is transfer and CPU |
| 16 GETs and 10 MB | Filtered prose: 23 GETs, 12.7 MB | A filter reads all codes and scatters the candidates |
| 3,000 vector queries/s per core | About 2,200 (loaded machine) | Not profiled yet |
| 20,000 rows/s into one namespace | About 13,000 until acknowledged (loaded machine) | Not profiled yet |
| No errors after a cache loss on `throttled` | 244 queries got 429 | Retries were not paced, and cold queries starved the prefetch |

## What the first end-to-end run showed

The official Python SDK loaded Django into `coldtier dev`, and all nodes were killed and their caches
deleted before each kind of query. Each took three round trips. But two of four repeated queries were
still cold 3 s later: the nodes reported ready before their slots had settled, and an owner did not
prefetch before its tenure was active. The `cold` workload could not see this, because it waits for a
balanced cluster.
