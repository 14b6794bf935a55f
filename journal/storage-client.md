# Connections and credentials of the S3 client

## Problem

On six real nodes, loading a corpus and one cache loss opened 3,300 to 5,000 connections a node, and 127 to 305 of their SYNs
were lost. The kernel repeats a SYN after 1 s, so each loss put a query beyond the target. The client also assumed that an
idle connection lasts 300 s, where users of S3 report 5 to 20 s, so the connections that it opened at start-up were gone
before the first query.

Reading the code found four more faults:

| Fault | Fix |
|---|---|
| `object_store` refreshes instance credentials inside a request, under a lock that the lease shares, and fails while the old keys are still valid | A background task polls its provider every 10 s. Requests use the last keys |
| An empty truncated LIST page looped, because only the last key was passed on | The continuation token is passed on |
| 503 `ServiceUnavailable` was an unknown outcome | It is throttling. A 503 without an S3 code stays unknown, since a proxy may have forwarded the write |
| `object_store` reports a connect timeout as any other timeout, so a write that never left had an unknown outcome | The transport uses hyper directly, whose error tells them apart |

One corrupt read of `store/identity`, which has no checksum, ended start-up. The first fix read it twice and restarted the
whole check if the copies differed. That failed the test with 300 concurrent nodes: two reads also differ when another node
creates the record between them, and each restart abandoned its probe objects. The read now repeats by itself until two agree.

## Options for connections

| Option | Outcome |
|---|---|
| Keep connections alive with dummy GETs | Not built. They are priced and throttled like any other, and a connection still ends after 100 requests |
| A layer on reqwest's connector | Not possible: its request type cannot be constructed, so nothing can connect ahead of a request |
| A pool of our own | Not built. hyper's already races a new connection against a returned one, and resends only unsent requests |
| **hyper's pool over a connector that holds open connections** | Chosen; about 70 lines. A task for each spare replaces it when it is taken or the store closes it, so no idle timeout is assumed |
| Drain a cancelled read to keep its connection | Not built. A read is cancelled because its connection stalled, and a spare replaces it |

A TCP connect is repeated after 20 ms, 60 ms and so on, each time to a random address of the store.

The pool for short reads existed because an idle connection kept a read buffer of up to 408 KiB. Limiting the buffer to 64 KiB removed that pool.

## Gain

Fleet workload on six nodes and six stores, one run each, with the old scheduler and format version 1:

| | `2fae0cf` | With this change |
|---|--:|--:|
| SYNs that the kernel repeated after 1 s, for each node | 127 to 305 | 0 to 10 |
| First queries, p99 | 1,233 ms | 1,883 ms |

The counts of the first column include the loading of the corpus. **By itself, the change does not lower the p99.** Both figures are inside
the range of earlier runs of `2fae0cf` (1,167 to 2,775 ms), where bulk reads saturate the network. The second run was also on freshly started
nodes, which later proved to be about twice as slow as nodes whose connections have carried traffic.
