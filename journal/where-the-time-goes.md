# Where the time of the main job goes

## Question for many machines

One machine holds three nodes' share of the fleet. With 300 nodes, one Zipf distribution covers 800,000 namespaces: the busiest gets 1,400 queries a second, and more of the others are cold.
Which machines and queries are last there, and what do they wait for?

## Method

Each response states the node's waits in `performance.times`, and `cache-loss` sums them by latency. `scripts/sample_machine.py` reads each machine's counters every second, and `scripts/report_time.py` prints the tables.

**The limit** of a query is 80 ms for each round, at most three, plus its own bytes at 200 MB/s. The limit for loading 1 GB is what the link leaves beside the foreground reads.

```sh
coldtier serve --threads 4 --memory-cache-size 2GiB --disk-cache-size 4GiB --store 's3://shard0?endpoint=http://STORE0:9000,...'
coldtier bench load --corpus fleet --skip-delete
coldtier bench run scenario --corpus fleet --skip-load --warmup 5s --check-count 4 --phases-file PHASES --run-id ID --shard INDEX/24
```

Nodes have 4 cores and links capped at 200 MB/s. Stores have 8 cores. All are virtual machines whose network is tunnelled in software, on hosts with other tenants.
The 300 nodes ran with [a patch](../experiments/read-path/unverified-fleet-copies.patch) that skips the verification of the load's copies, which would have read 24 TB.
**A mistake in all three runs below:** the binary was built with `lto = "off"`, which also stops inlining between code units. Queries then take 1.4 to 2.5 times the CPU, and index builds ten times.

## The first table

Commit `b729033b`, one run each. Each column is the first loss. No checked answer was wrong.

| | 3 nodes on one loaded machine | 12 nodes, 4 stores | **Full size:** 300 nodes, 64 stores |
|---|--:|--:|--:|
| Namespaces; queries a second | 8,001; 200 | 32,004; 800 | 800,100; 20,100 |
| Failed queries | 0 | 2 of 48,146 | **91%**, and 98% in a second loss |
| First queries: p50; p99, ms | 288; 449 | 353; 1,050 | failed; failed |
| **Typical answered first query** (middle 10%), ms | 289 | 353 | 887 |
| Its limit | 251 | 251 | 250 |
| Waiting for the head; for two rounds | 91; 191 | 102; 214 | 141; 404 |
| Computing; queues in the node; disk | 1.7; 0.1; 0 | 1.8; 0.1; 0 | 2.9; 7.7; 0 |
| Client, entry node and forwarding | 4 | 36 | 331 |
| **Slowest 1% of those**, ms | 489 | 1,614 | 29,496 |
| Their limit | 268 | 259 | 248 |
| Waiting for the head; for two rounds | 118; 358 | 433; 1,053 | 5,490; 18,365 |
| Computing; queues in the node; disk | 5.6; 1.1; 0 | 7.3; 2.3; 0 | 4.9; 119; 0 |
| Client, entry node and forwarding | 6 | 119 | 5,516 |
| Their MB; requests | 5.6; 21 | 3.8; 24 | 1.6; 29 |
| **Seconds until half; 90%; all nodes** had loaded 1 GB (limit: 7.5) | | 28; 32; 45 | None did |
| ... answered a quarter of their queries warm | | 14; 26; 39 | Under half did |
| **The fastest 90% of the nodes:** CPU busy; stolen; idle, % | | 41; 16; 42 | 69; 12; 19 |
| Their link: foreground; bulk, MB/s. Disk busy, % | 64; 66 | 67; 48. 2 | 15; 0.3. 0.1 |
| **The slowest 10%:** CPU busy; stolen; idle, % | | 27; **56**; 17 | 44; **41**; 15 |
| Stores: CPU busy; stolen, %. MB/s sent | | 20; 10. 332 | 34; 23. **96**, of about 560 needed |

One of the 24 generators' reports at full size was lost. The others have 1,140,430 queries.

## Why the last ones were last

- **On one machine: waiting for others.** The slowest 1% need 28 ms of the link, and share it with 68 MB of other queries. Computing is 1% of their time, so only fewer bytes help.
- **On 12 machines: slower machines.** The slowest nodes lost over half of their CPU time to their hosts, with no more work than the others. Their tunnels then delay every packet.
  One was demoted, and its successors began to load 625 namespaces each, of which it had cached 30. They still read 240 MB/s four minutes after the traffic had ended.
  [A handover now lists only cached namespaces](store-congestion.md#handovers).
- **At full size: a fault, which the product made worse.** The stores' network carried 290 MB/s each in the first seconds, half of the demand. Half of the queries could have been answered.
  Instead 58 of 64 stores fell below 100 MB/s within 30 s and stayed there, with their CPU as busy as before and mostly small packets. See [store congestion](store-congestion.md).

A plain HTTP client's floor was measured only on the 12 machines, while those loads ran, so it is not usable: p50 345 to 591 ms, p99 638 to 1,771 ms.

A later table for 300 nodes is in [the run with the scaled corpus](full-scale-version-4.md#where-the-time-went).

## After the changes

Three reference nodes on one quiet machine, in release builds, alternating. The changes of `cc079de9` that matter here are the [calibration](recall-calibration.md) and its fewer fourth rounds.
The run at full size has not been repeated.

| | `31cb561b` | `cc079de9` |
|---|---|---|
| First queries' p99, ms | 416, 420, 414 | **380, 410, 386** |
| Later queries' p99, ms | 318, 311, 316 | 303, 304, 302 |
| Node CPU time, ms; requests, for each query | 9.5, 6.6, 7.4; 7.1 | 6.5, 6.9, 7.2; 6.9 |
| Typical first query, ms; its limit | | 274, 275, 275; 250 |
| ... head; two rounds; computing; outside the node | | 88; 184; 0.9; 2 |
| Slowest 1%, ms; their limit | | 425, 443, 423; 273 |
| ... head; two rounds; computing; outside the node | | 109 to 120; 308 to 312; 1.5 to 2.3; 2 to 8 |
| ... MB; rows | | 6.3 to 6.7; 116,000 to 125,000 |
| Cold p99 of one query at a time, ms | 272, 272, 272 | 269, 283, 267 |
| Warm p99; a save's p99, ms | 5.8, 5.1, 6.7; 188, 187, 249 | 4.3, 4.4, 7.2; 180, 179, 188 |
| Ingest, rows/s per core | 3,469, 2,876, 3,199 | 3,861, 4,639, 4,426 |

The typical query is at 1.1 times its limit, and the slowest 1% at 1.6 times. They wait about 150 ms for a link that other queries fill, so what stands in the way is
[the bytes of large namespaces](recall-calibration.md#what-stands-in-the-way-of-fewer-bytes).

## With paced reads

The same commands on one quiet machine, before and after [pacing](link-pacing.md). `a305253f` alternated with a build that differs from `c439adf0` by a request price of 300 KB.
`c439adf0` ran 18 minutes later on another such machine. The corpus was loaded beforehand by each version, on the `instant` profile. No query failed, and no checked answer was wrong.

| | `a305253f` | `c439adf0` |
|---|---|---|
| First queries' p99; p99.9, ms | 390, 389, 385; 478, 475, 479 | **352, 341, 344**; 416, 398, 401 |
| Later queries' p99; p50, ms | 307, 305, 305; 4.8, 4.1, 4.1 | 293, 289, 292; 4.9, 3.9, 4.0 |
| Node CPU time for each query, ms | 8.1, 6.5, 6.4 | 10.3, 6.6, 6.8 |
| Requests; MB, for each query | 6.99, 7.01, 7.01; 1.98, 2.00, 1.99 | 7.19, 7.12, 7.16; 1.95, 1.96, 1.97 |
| Typical first query, ms; its limit | 275, 274, 273; 250 | 271, 268, 268; 249 |
| ... head; two rounds; computing; outside the node | 88; 184; 0.7; 2 | 87; 180; 0.7; 2 |
| Slowest 1%, ms; their limit | 429, 427, 428; 275 | 375, 363, 368; 277 |
| ... head; two rounds; computing; outside the node | 108; 315 to 318; 1.7; 2 | 93 to 97; 266 to 274; 2; 2 |
| ... their MB; MB of other queries meanwhile; of loads | 6.9 to 7.3; 58 to 60; 10 to 11 | 6.7 to 7.9; 33 to 41; 12 to 17 |
| Cold p99 of one query at a time, ms | 268, 269, 268 | 270, 268, 272 |
| Warm p99; a save's p99, ms | 4.7, 4.3, 4.2; 182, 180, 180 | 5.0, 4.4, 4.3; 190, 181, 180 |

The slowest 1% are now at 1.3 times their limit. The first run on a new machine has the most CPU time in both columns; the cause was not examined.

## With paced reads, on other traffic

The pacing was tuned on traffic seed 0, where first queries had a p99 of 352, 341 and 344 ms. These runs alternate, have seed 7, and had the machine to themselves. No query failed, and no checked answer was wrong.

| | `a305253f` | `e986196f` |
|---|---|---|
| First queries' p99; p99.9, ms | 374, 377, 370; 439, 430, 429 | **340, 343, 344**; 392, 386, 381 |
| Later queries' p99, ms | 306, 307, 304 | 293, 291, 290 |
| Node CPU time for each query, ms | 12.9, 6.6, 7.1 | 6.8, 7.2, 7.0 |
| Requests; MB, for each query | 7.02, 6.93, 6.94; 1.91, 1.99, 1.99 | 7.20, 7.19, 7.21; 1.97 |

## Against 0.4.0

Release builds alternated on one quiet machine. Command 1 ran alone, with traffic seed 31, on which nothing was tuned, and a corpus that each version had loaded on `instant`.
The last four rows ran side by side afterwards, on separate cores. No query failed, and no checked answer was wrong. [The replay](request-price.md) has each change's own gain.

| | `e650dd83` | `92a7a718` | Target |
|---|---|---|---|
| First queries' p99, ms | 352, 351, 355 | **331, 329, 335** | 320 |
| Their p99.9 | 409, 401, 402 | 379, 374, 379 | 450 |
| Later queries' p99; p50 | 294, 293, 292; 4.7, 3.9, 4.2 | 283, 283, 284; 3.8, 4.1, 4.2 | 320; 5 |
| A first query's GETs; MB | 11.9; 2.15 | 13.2; **1.99** | 1.6 MB |
| Requests; MB, for each query | 7.12, 7.13, 7.12; 1.96, 1.95, 1.98 | **7.37, 7.40, 7.41; 1.93, 1.92, 1.93** | 7; 1.8 |
| Node CPU time for each query, ms | 9.6, 6.3, 6.7 | **6.2, 6.4, 6.8** | 5 |
| Typical first query, ms | 272, 269, 271 | 267, 267, 267 | Limit 250 |
| ... head; two rounds; computing; outside the node | 87; 181; 0.7; 2 | 86; 179; 0.7; 2 | |
| Slowest 1%, ms | 384, 370, 374 | 351, 350, 354 | Limit 278 |
| ... head; two rounds; computing; outside the node | 91 to 94; 272 to 289; 1.7; 2 | 92 to 96; 250 to 254; 1.9; 2 | |
| ... their MB; MB of other queries meanwhile; of loads | 6.2 to 6.9; 31 to 37; 19 | 7.2 to 7.8; 28 to 31; 16 | |
| First queries with a fourth round, of 2,588 | 11 | 6 | |
| Cold p99 of one query at a time, ms | 270.0, 270.4, 270.9 | 268.4, **270.2, 270.8** | 270 |
| Warm p99 with writes, ms | 4.5, 4.6, 4.8 | 4.8, 5.8, 5.1 | 10 |
| The mix with writes, queries a second and core | 809, 778, 720 | **688, 679, 670** | 2,000 |
| Warm vector queries a second and core | 2,736, 2,789, 2,485 | **2,439, 2,279, 2,447** | 5,000 |

The main number is 6% lower, for 4% more requests. On seeds 21 and 22 it was 319 to 326 ms at `5620b04a`; whether the seed or a later commit makes the difference was not tested.
The slowest 1% need 38 ms of the link for their own bytes, and take about 70 ms more than their limit. A fifth of them have a fourth round, and the others wait for the link.

**Warm throughput is about 12% below that of 0.4.0,** and lower in every pair of runs. The commit that costs it was not found. [A profile](query-cpu.md#a-profile-of-vector-queries) of vector queries is flat.

### After the fixes of hangs and deploys

The same commands, in three alternating runs on a virtual machine whose host was busy. No query failed, and no checked answer was wrong. The two series are not comparable.

| | `e650dd83` | `ed738198` |
|---|---|---|
| First queries' p99, ms | 341, 343, 341 | **759**, 331, 340 |
| Later queries' p99; p50 | 291, 294, 291; 3.9, 6.1, 4.6 | 557, 288, 294; 103, 6.0, 9.2 |
| Requests; MB, for each query | 7.12, 7.13, 7.11; 1.96, 1.96, 1.95 | 7.58, 7.38, 7.38; 1.66, 1.93, 1.91 |
| Node CPU time for each query, ms | 7.2, 7.2, 6.3 | 10.4, 7.5, 8.1 |
| The mix with writes, queries a second and core | 722, 447, 708 | 690, 586, 590 |
| Warm vector queries a second and core | 1,674, 1,775, 2,078 | 1,834, 1,553, 1,710 |
| The cores' wait for the host, s | 270, 115, 68 | **949**, 43, 101 |

The main number shows no gain here. In the run of 759 ms the load generator was 45 ms late at p99, which points to the host, but that was not isolated. CPU time is higher in every pair.

To find the lost throughput, `e650dd83` and `aab95011` ran at once on the same cores, at a fixed rate, in one pair of profiles each. Vector queries took 5% more samples, a quarter of them in the scan of codes, which the recall fix lengthened.
The mix took 2% more, on the threads of builds and bulk transfers. Both builds refused some queries of the mix, and the later one some vector queries. No single cause of 12% appeared.

### The release

Command 1 with traffic seed 47, on which nothing was tuned, in three alternating runs of release builds. Each corpus was loaded on `brief`. No query failed, and no checked answer was wrong.
The throughput is that of `bench run steady --namespaces 4 --saturate --duration 15s --warmup 5s --profile instant --cores-per-node 2`, and with `--mix vector --write-ratio 0`.

| | `e650dd83` | `780cfd1e` |
|---|---|---|
| First queries' p99; p99.9, ms | 342, 337, 327; 379, 367, 373 | 324, 322, 319; 363, 359, 346 |
| Later queries' p99; p50 | 268, 265, 262; 5.2, 6.5, 3.6 | 242, 240, 241; 5.0, 3.8, 4.0 |
| Requests; MB, for each query | 7.07, 7.05, 7.06; 1.96, 1.96, 1.96 | 7.28, 7.23, 7.21; 1.90, 1.92, 1.90 |
| Node CPU time for each query, ms | 9.4, 7.7, 5.8 | 7.3, 5.9, 6.1 |
| The mix with writes, queries a second and core | 534, 444, 530 | 557, 560, 625 |
| Warm vector queries a second and core | 1,910, 1,775, 2,359 | 1,986, 2,122, 2,166 |
| Warm p99 with writes, ms | 4.8, 4.9, 4.0 | 4.0, 4.5, not run |
| The cores' wait for the host, s | 20, **221**, 5 | 4, 44, 2 |

The main number is 4% lower, and 2.6% in the quietest pair. The older build waited longer for the host in every pair, which favors the newer one.
The earlier loss of 12% of the throughput did not show here, except for vector queries in the quietest pair, which were 8% slower. No change aimed at it.
