# Merges and bulk writes on other nodes

## Problem

The owner built every segment of its namespace, so one node's cores limited a load, and a rewrite competed with its commits.

## Design

A merge of 16 MiB or more moves to another node if the owner uses over 70% of its cores, if its own queue is full, or if the namespace is scattered.
The owner draws three output names, and offers the merge to the first worker of each. So the builder is also the output's future reader.
A node accepts if it has a free permit and is not busy. If the job fails, the owner merges by itself.

A job stops when its owner loses the slot or its builder drains. An owner that stops waiting cancels the job, waits for the confirmation and
deletes the output, and a purge waits for that. The erasure of caches also cancels every job of the namespace.

While other nodes run a long merge, the policy may start the next one.

## Measured

One run, with a development build on a machine with a load average above 110: 2.5M rows into one namespace of four nodes.
The three other nodes ran 60 merges and used 399 CPU seconds, and the owner 540. That run's rate of 8,157 rows a second says nothing about a quiet machine.

## Bulk writes

The owner sends the body of a write from 4 MiB to another node if three other writes of the namespace are in flight. That node parses, binds, builds and uploads it, and returns the descriptor, the ids and the hashes of the write set.
The owner keeps the write's position, challenge and receipt, so the rules of write order are unchanged. After any failure, or a quarter of the write's time, it prepares the write itself. So only the owner refuses a request.
Only unconditional upserts that keep the schema qualify. After a failed job, a namespace delegates nothing for 5 s.

| Question | Chosen | Rejected, without measurement |
|---|---|---|
| Who holds the body | The owner, in a budget of its own from the builder's acceptance on. In the 96 MiB that pace one node's builds, the limit was a calculated 33,000 rows/s | Only the entry node. That saves two transfers, about 20 µs a row, but the hashes of retries, the second holder of a polled write and a stale preparation all need the body on the owner |
| The exchange | An offer that reserves memory and registers the job, and then the body. A cancellation cannot overtake it | One message, which copies the body on a request thread |
| The ids of a remote segment | The owner reads them before the commit, also after a remote merge | Leaving them to the lookups, which would read storage inside the serial commit |
| A later bulk write that needs the write set | It waits for the job. A save still makes the owner parse the body | Parsing on demand for all, which repeats the parse on the owner |

The simulation delegates writes in half of its seeds. [The runs](ingest-with-routing.md#result) with `disable_backpressure` acknowledged about 50,000 rows/s on four nodes of 6 cores, and 37,300 on one. The target of 100,000 is missed:

- At 3.5M rows, a row costs about 330 µs, so 24 cores allow 72,000 rows/s.
- The nodes used under half of their cores. With 16 writers, each write took about 1.5 s, including the client's generation of its rows. More writers were not tried.
- An entry node holds 96 MiB of bodies, or an estimated 20,000 rows/s. A gzip body stays in the owner's 96 MiB for decompressed bodies.
