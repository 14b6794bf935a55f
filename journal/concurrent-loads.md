# Why a large namespace in one bucket recovers slowly

## Problem

[On 30 machines](cold-replicas.md#what-stands-in-the-way), a busy namespace of 1M rows in one bucket failed 97% of its queries for 110 s after a cache loss. It was not known whether its load ever ends.

## Measurements

One machine ran nodes of two threads with only a memory cache, and the simulated store with `brief`. Clients sent `ANN` queries on 768 dimensions to all nodes, at a fixed rate and without retries.
The namespace was warm and had its replicas. Then the store got its limit, and all caches were dropped. Each row is one run.

| Namespace; queries a second | Limit, MB/s | Nodes | Build | Copies that load at once | Most queries fail for | One copy takes |
|---|---|--:|---|--:|--:|--:|
| 1.4 GB, striped; 200 | 100 for the bucket | 4 | Release | 4 | 35 s | 14 s |
| 0.7 GB, not striped; 300 | 50 for the bucket | 1 | Release | 1 | 15 s | 14 s |
| | | 6 | Release | 3 | 50 s | 14 s |
| | | 6 | Debug | 3, and a new replica | Over 55 s | 14 s |
| | | 6 | Debug, with the prototype | 1, mostly | 30 s | 14 s |
| | 50 for each node | 6 | Debug | 3, and a new replica | 15 s, some until 20 | 14 s |
| | | 6 | Debug, with the prototype | 3 | 15 s, some until 25 | 14 s |

**The load does end.** The bucket stays full, and the caches grow by nearly all its bytes, since the queries' reads fill them too. But the owner and two replicas each load their own copy, so the first is complete after three times the bytes.
In the first 20 s, helpers of [cold bursts](cold-bursts.md) also took about a quarter of the bytes. So six nodes recover three times later than one.
On the 30 machines a copy needed 70 s, and the second loss came after 60. That explains the 110 s.

**Wrong guess:** that the loads starve. They show no bytes for 15 s, but only because their first chunks of 8 MiB share the bucket with hundreds of reads, and count when they end.

## The prototype

In `experiments/one-load-at-a-time.patch`, a reloading replica leaves when a window limits its reads, and the owner adds none meanwhile. With the bucket as the limit, 9,300 queries were refused instead of over 14,900. With the nodes' links, 4,100 instead of 4,200.

It is not in the product:

- Slow bodies do not show whether the bucket, the link or the cores are full. On the 30 machines the owner had no idle core, and the prototype gives it every query. That case was not measured.
- Queries in flight queued the canceled loads again, and the first 20 s were lost as before.
- Most queries still fail for twice the time of one copy.

## What would close it

The replicas could read a segment from the server that has loaded it, so that the bucket sends each byte once. That needs a new message. Striping every segment of a large namespace would instead raise the limit, but makes the namespace depend on every bucket.

Scattered namespaces were not measured. `cache_loss_exceeds_limits.py --busy` remains the expected failure, for one node.
