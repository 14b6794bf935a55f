# One query on many nodes

## Problem

One node cached and searched a whole namespace. At 5M rows a cold hybrid query took 2.1 s and read 532 MB through one link, and 20M rows
(44 GB) fit no reference node. [The phases](query-phases.md) were serializable, but nothing sent them anywhere.

## Design

The node that has the head coordinates. Each segment of at least 62,500 rows, in a namespace of at least 1.5M, is one unit on a worker.
The smaller segments and the tail are one more unit on the coordinator. `engine/unit/` forms and names units, `engine/query/worker.rs` runs a
task, and `server/scatter/` chooses workers. Only the chosen options were built, except where a figure says otherwise.

| Question | Rejected | Chosen |
|---|---|---|
| Unit | All segments of one worker: fewer messages, but an approximate result would depend on the membership | One large segment. A single node runs the same units in parallel, and gives the same bits |
| Small segments | On workers too: each flush of the tail would move through the network, and add a message to every query | On the coordinator, which has just written them. Read replicas load only these |
| Naming a unit | The count of deleted rows, as replicas do: a restore can give one count two meanings | A digest of the schema, the segment's id and the deleted ordinals. The worker verifies what it assembles |
| After a save | A record of what each worker has confirmed: state on every coordinator, which a restart invalidates | Each task carries the previous digest and up to 128 ordinals. Otherwise the worker asks |
| State between phases | None: the rank phase decodes the postings again. A session with its ticket: two queries can each hold on one node what the other awaits on another | A session without a reservation, in a pool of 32 MiB for 1 s. A task that finds none starts over |
| One plan for a hybrid query in a unit | Its keyword ranking would wait for the round of the vector rows, and its rows would take a further one | A plan for each subquery. The coordinator reads the keyword page during that round |
| Worker | The first of the rendezvous order: with 20 segments on 16 nodes, some node has 3 or 4 and about 4 have none | The least loaded of the first three, and a node that has the object cached if it is within its share. In 100 random layouts no node had more than 2 |
| Who has what | A table in the routing map: an edit for each merge | Reports, twice a second while queries arrive. The same message starts loads. They also cover joins, drains, branches and a namespace that crosses the threshold, since a warm node serves until the assigned one is warm |
| Failure of a worker | Reading storage during the next worker's load: at 1,000 queries a second, about 10,000 GETs a second for 11 s | A spare copy from 5 subqueries a second on. Both copies take tasks |
| Hedge delay | A latency quantile of the namespace: tasks take from microseconds to seconds | Twice the slowest finished task of the same phase of the same query, plus 2 ms; at most 5% of tasks, and only to a warm node |
| Overload | Refusing any task: with 40 tasks a query, a few percent of refusals waste most of the work | Only a unit's first task can be refused, and it is not sent to a cold node |
| Large outputs | A reservation after the reply: too late to bound anything. The worker's ticket until the coordinator has memory: a cycle | The worker discards an output above 1 MiB, or rows above 256 KiB and 12 KiB each, and computes it again after the reservation |
| A scan of one segment | Always on helpers: the first regex on a warm namespace would become a cold query | A helper that lacks its range declines at once, and reads it for the next scan |

Tasks have their own memory budget, and count as another tenant than their namespace's requests. So read replicas follow the load of
coordination alone.

## Measurements

**Protocol cost.** 200,000 synthetic rows in 20 segments, 8 nodes, the mix at 200 queries a second, on a machine with a load of 48 to 60, so latencies
mean nothing. A query had 41 tasks, and took 14.1 ms of CPU on all nodes with 30 saves a second, and 14.8 ms without in an overloaded run. In a profile the index had 31%, the kernel
16%, the async runtime 10% and HTTP 6%. Each reply polled every task of its phase, which is now fixed; that gain was not measured.

**Cold rounds.** On the same corpus, the mean rounds of 20 queries, with the head: keyword 3.0 and 3.05, vector 3.05 and 3.25, hybrid 3.05 and 3.25. One unit needs 3.
A query waits for its slowest unit, so a rare further round in a unit becomes a common one in the query. Vector queries took 267 to 335 GETs, since each unit verifies its own 10 rows.

**10M rows as one unit**, on 8 nodes with links of 200 MB/s, with an early version of the routed vector index. One cold query of each class, three runs:

| Query | ms | Rounds | GETs | MB |
|---|---|---|---|---|
| Keyword, prose | 407 to 424 | 3 | 125 | 24 |
| Keyword, code | 584 to 603 | 3 to 4 | 370 | 57 |
| Vector, code | 2,844 to 2,858 | 8 | 311 | 405 |
| Hybrid, code | 3,104 to 3,169 | 8 to 9 | 593 to 637 | 453 |
| Hybrid, prose | 8,489 to 8,593 | 23 | 1,540 | 1,252 |

**10M rows scattered: no figure.** Two keyword queries without a disk cache agreed with the oracle. Then three runs of `cold` (32 queries) and two of `monorepo` ended at their
timeouts of 100 and 230 s, and printed nothing. They used 1 to 2 cores, the same at 200 and at 500 queries a second, so the traffic probably never began. The disk caches were
on one virtual disk, and the workers' 22 GB of loads may have waited for it. That is a guess: repeat the run with the caches in memory before trusting any figure at this size.

**3M rows on 4 nodes**, in segments of 3.5, 2.9 and 0.6 GB, with disk caches in memory and links of 200 MB/s. A development build, on 12 cores of a machine with a load above 110. Nothing hung.

| Cold query, 2 of each | ms | Most rounds | GETs | MB |
|---|---|---|---|---|
| Keyword, prose; code | 373 to 383; 411 to 414 | 4 | 62; 117 | 11; 20 |
| Vector, prose; code | 521 to 575; 441 to 503 | 5 | 128; 135 | 83; 54 |
| Hybrid, prose; code | 497 to 671; 480 to 726 | 5; 8 | 253; 249 | 89; 85 |

`monorepo` at 64 queries a second took 67 ms of CPU for each, and missed its target: 429s were 13% of the queries before the busiest node was killed, 76% in the 20 s after it, and 14% later. No answer was
wrong. The killed node had the only copy of the largest segment. The owner should have had the spare, but its writes had loaded that object's id and path indexes, and the loader took the object for
resident. An object whose ranges grow now loses that state. The run was not repeated, and the 429s before the kill are unexplained beyond the lack of CPU.

## Since then

[Shared bounds](shared-bounds.md) has the later figures, and the cause of the timeouts at 10M rows.

## Wrong guesses

- Sharing only the descriptions in flight was not enough. A task that left just before a description arrived asked for it again, so a burst of 8 cold
  queries sent 10 descriptions for 5 remote units. A reply now counts only if its task was sent after the last description ended.
- Staging waited until a worker was warm. One whose cache cannot hold the segment never is, so each commit took the whole timeout. In the simulation a sweep
  then fenced the same merge 170 times. Staging now ends when the load does.
