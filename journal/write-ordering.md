# The order of abandoned writes

## Problem

A client gives up on a write, another write of the same row succeeds, and then the first one commits.
Release 0.3.0 sorted writes by estimated arrival times and probed a client only when those looked doubtful.
Each round of fixes added an estimate (clock offsets, steps, former owners' clocks), and writes were still lost:
by a thread pause of 80 ms between two clock reads, by a request that was under 200 ms late, and behind any proxy that delivers late.

No node can decide the last case alone. A late request and a new one are the same bytes, so the client must take part.

## Rule

The owner numbers registrations, challenges and commits that it did not make itself, from one counter.
Before a commit it challenges the client, and the answer proves that the client waited after that number.
A write commits only if no overlapping or unknown write with a higher number has. Otherwise it is challenged again.
`ordering/state.rs` in the engine has the proof. It uses no clock and no lease.

The answer is a TCP acknowledgement of the first two response bytes, or the poll after a 202.

## Options

| Option | Result |
|---|---|
| More precise arrival times | Rejected. A pause can always fall between two clock reads. |
| Refuse any write that overlaps a commit since a version that the client states | Rejected without a build. Concurrent writers of one row refuse each other, and the SDKs cannot send the version. |
| One challenge, and a digest of each swap's rows in the head for the next owner | Rejected without a build. It adds a stored field, and a superseded write becomes an application error. |
| Reuse the token for a second challenge | Unsound, since a repeated poll may be an old duplicate. The model loses a write at seed 128. |
| A 307 with a token | The TypeScript SDK does not follow it. |
| **A new 202 for each challenge** | Chosen. The Python and TypeScript SDKs poll through their ordinary request path, so they follow nested 202s and repeat a poll after an HTTP error. A failover needs no stored state. |

The challenge follows the preparation. So most errors still answer the write itself, disjoint writes never wait for a poll,
and the time in which a failure needs the second copy of the body is short.
The owner has that copy anyway. Only a write that enters at its owner sends one, after its preparation.

A client without the header keeps the limit of 400 ms behind a proxy. Nodes now exchange ages and snapshot versions for it, and no wall-clock time.
That fixed five expected failures, and removed the cluster's clock estimates.

## Checks

The model drives the real state machine with two owners that both commit, unbounded delays and random arrival times.
10,000 seeds of 1,500 steps lose no write. Each weakened rule loses one:

| Weakness | First seed |
|---|--:|
| No challenge | 0 |
| No second challenge | 70 |
| An old answer counts for a new challenge | 128 |
| A rejected swap's version counts as the owner's | 1,016 |
| A group does not report its base version | 3,225 |

## Cost

`experiments/write-confirmation/measure.py`: release builds, three nodes, the store and the Python clients on four cores, three alternating runs.
The machine was heavily loaded by other work, so only the CPU times are stable. The new build has other changes too, so only the last two columns isolate the poll.

| Workload | 0.3.0 | Probe | Poll |
|---|---|---|---|
| Saves of 10 rows, 80 ms store: p50, ms | 94.7, 93.5, 92.4 | 94.3, 93.0, 89.4 | 97.2, 95.4, 90.8 |
| p99, ms | 199, 200, 196 | 199, 195, 190 | 201, 197, 187 |
| CPU ms per write | 5.20, 5.05, 4.97 | 5.37, 5.30, 5.38 | 6.08, 6.03, 6.37 |
| One row, 24 clients, no store latency: writes/s | 974, 833, 719 | 731, 820, 901 | 637, 749, 687 |
| CPU ms per write | 1.89, 2.04, 1.78 | 2.10, 2.03, 1.97 | 2.43, 2.48, 2.64 |
| Writes of 21 MB: 1,000 rows/s | 27.4, 40.7, 36.7 | 30.5, 41.4, 38.5 | 31.7, 38.3, 38.2 |

A poll costs about 2 ms of latency on loopback, and 0.3 to 1.0 ms of CPU. Each poll went to another node than its write, which is the worst case.
A distant client pays one more round trip. Bodies of 256 MiB, and probes of peers other than Linux, were not measured.

## Mistakes

- I assumed that every SDK follows a nested 202, after reading two. The Go and Java SDKs poll only the first `Location`, so a second challenge made them loop.
- A starting node without a map took the cluster for version 3, and committed a repeated request without a poll. The simulation found it within 1,500 seeds.
- A delayed write first read its version from storage. A creation then sent 8 requests instead of 6, and throttling was amplified. The entry node now asks the owner first.
- A body that was never polled kept its memory for 75 s, which blocked the large writes of its namespace. It now yields after 10 s if others wait.
- The simulated proxy first kept delaying and repeating requests after the fault phase. Two of the seeds from 10,000 on then missed the recovery limit.
- The checker first counted a receipt's 10 s from the arrival of its swap. They count from the application, and a later attempt is an ambiguous retry, which may commit only if it changes nothing.
- Only the receipt kept an entry node from applying a write that its backup node had already committed. The simulation displaced that receipt, and the write applied twice. A repeated attempt now also records its commit id among the fingerprints.
- The first model rarely had two attempts in flight, and needed 18,885 seeds to expose two of its weaknesses.

## Remaining cost

Overlapping writes wait 2 s for one that is never polled. A shorter first wait would be safe, but makes slow clients answer a second challenge.
