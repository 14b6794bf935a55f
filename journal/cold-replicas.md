# Replicas that answer before they are loaded

## Problem

[On 300 machines](full-scale-version-5.md#where-the-time-went), 98% of a cache loss's failures were in two namespaces. Two replicas each took all their cold queries, while 290 nodes were mostly idle.
A cold query costs a node several times the CPU time of a warm one, mostly in its small GETs. The saturated replicas hardly loaded, and then left as slow nodes.

## Design

A query can wait 3 s, in which a node loads about 384 MiB. That divides the cases.

| Namespace | After a cache loss |
|---|---|
| Up to 384 MiB | Its replicas stay, as many as load 768 MiB together. From 24 rounds in 100 ms, a loading segment is read in shared units, so the queries wait for one copy of it |
| Larger, and striped | The owner adds replicas at once, three times as many as the load requires, and at most 15. They and the owner answer from storage. Each relays its queries to the one with the fewest unanswered, since an entry node has too few in flight to tell, and a list from before the loss |
| Larger, in one partition | As before: two replicas stay, and the others load one after another |

No message changed. A list of cold servers has a load limit of zero, and a replica that finds itself on such a list starts to answer. After a failover the replicas are taken to be warm, and none answers cold.

## Measurements

30 nodes of 3 cores and 10 stores of 4, each on its own machine. One namespace of 50,000 rows gets 820 queries and 41 writes a second, one of 1M rows 206 queries, and 120 of 50,000 rows share 400.
Those are the busiest namespaces of the full scale, and about its bytes for each store. The loss lasts 45 s, and a second one at twice the rates 40 s. Each row is one run, and no checked answer was wrong.

| Version | 50,000 rows: failed of 37,000; p99 ms | At twice the rate, of 65,000 | 1M rows: failed of 9,300; p99 ms | At twice the rate, of 16,400 | The others: failed; p99 ms |
|---|---|--:|---|--:|---|
| Before | 1,151; failed | 10,021 | 2,170; failed | 8,658 | 0; 524 |
| First form: all replicas stay, four times as many, no bound | 1; 2,657 | 438 | 0; 880 | 0 | 0; 522 |
| Final, with the other changes of `b07b23ec` | 18; 4,578 | 267 | 0; 1,535 | 0 | 0; 708 |

The first two rows are incremental builds without link-time optimization, whose merges are several times slower. In the first, the namespace of 1M rows was still cold from the start when its caches were lost.
The changes were not timed separately on machines. In virtual time, the units alone take 300 queries a second from 1,482 GETs to 249, and without the relay no further replica gets a query from an entry node with an old list.

## What failed

- **No bound on the cold replicas.** A namespace of 1M rows that had not settled was 13 objects below the threshold of stripes, so all in one bucket. It got 29 replicas, which asked that store for 60 GB.
  98% of its queries failed for three minutes, and 5% of the others'. The bound is now two nodes for each partition that holds the bytes. In a second run with it, 0.08% of the others' queries failed.
- **Shrinking by the reported load.** A replica that left took its load out of the sum, so the next was surplus too, and all 14 left within a second. That [bug](bugs/shrinking-replica-set-loses-all-replicas.md) was older, but needs many replicas.

Rejected on paper: replicas that only answer and never load, which need a new message; and more nodes for the small namespace, since each must read all of it from one store.

## What stands in the way

- **The first 2 to 5 s of the small namespace.** Its three to five servers each need about 140 MB from one store that sends 270 MB/s, beside every other load of that store. Nothing orders loads between nodes.
  At 820 queries a second, that is up to 4,000 slow queries, of the 11,500 that the p99 of the full scale allows.
- **A large namespace in one bucket.** In that second run, the unsettled namespace itself still failed 97% of its queries from the loss to the end, 110 s later with a second loss between. Half of them failed before the loss too.
  Its owner had no idle core, and a replica loaded 31 MB/s from the full store, so each needs 70 s. The earlier code was not run on it. Striping the outputs of a bulk load's merges would make it the second case of the table.
- **The small namespace's writes.** 41 a second fill an owner of three cores: 9% of the saves failed in the last row's loss, and 8 of 13 branch switches in a steady run of the first build.
- The full scale has not been repeated with these changes.
