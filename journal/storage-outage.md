# Storage outages and failing cache disks

When storage is unreachable, a strong query must get a 503 within 2 s, a cached eventual query must
go on for its staleness bound, and a read that is only slow or throttled must still succeed. The
first outage tests refused connections, and passed. Tests with a store that accepts requests and
never answers, and with namespaces that had been idle, found the faults below.

Virtual times come from `crates/coldtier-server/tests/server/cluster/outage.rs`: three nodes, storage round
trips of 40 to 120 ms, a query through each node every 100 ms for the first 5 s of the outage.

| Case | Before | After |
|---|---|---|
| Connections refused: slowest strong query | 1.64 to 1.76 s | 1.06 to 1.23 s |
| Store hangs: slowest strong query | 40.0 s | 1.70 s |
| Eventual query on a cached namespace that was idle for 90 s | 503 at once | answered for 53 s, 503 at 60 s |
| Every data request takes 3 s; half of all requests throttled | answered | answered |

With real processes on a loaded machine, the first query of an outage failed after 0.25 to 0.57 s
(refused) and 1.43 to 1.46 s (hang).

## Telling an outage from a slow read

The 40 s were the forwarder's 10 s and then the query timeout of 30 s on the forwarder itself.

| Option | Why not, or why |
|---|---|
| A query timeout of 2 s | Fails large cold queries, and every query behind a throttled partition. |
| Fail reads when the lease has expired | The lease ends up to 2 s into the outage, which leaves no margin. It also says nothing about a bucket other than the map's. |
| A circuit breaker on the failure rate | A hung request has not failed yet, and an open breaker delays recovery. |
| **Fail a read when its whole bucket is silent** | Chosen. Only the last option was built. |

Any answer to any request ends a bucket's silence, including a 404 and a 503 SlowDown. The map's
bucket is never idle. Another one may have a single slow read and nothing to compare it with, so
after 500 ms of silence the node reads a key that does not exist, at most twice a second per bucket.

A waiting read checks the silence every 100 ms and fails at the third consecutive check that finds
1.15 s. Counting checks instead of time gives each read 300 ms of its own. So the first query after
the outage succeeds, and a node that resumes from a pause does not mistake its own absence for the
store's. The 1.70 s above is a query that joined another's read and then tried once by itself.

Commits' reads follow the same rule, because a query may share a head read that a commit started.
Swaps do not: giving up on one only turns a likely commit into an unknown outcome.

A forwarder used to repeat a failed query locally if its own lease was under 2 s old. That is still
true 1.4 s into an outage, so the limit is now 1 s; a healthy lease is at most about 0.6 s old.

The cost: a store that stalls completely for 1.4 s now fails queries that would have succeeded later.
If one of several buckets hangs, the forwarder's lease is fresh and it does try again, so the first
errors took two timeouts, until [the forwarder probed the bucket itself](bugs/latency-5-hanging-bucket.md).

## Staleness of an idle head

A head's age counted from the last request that confirmed it. An owner that had held its lease all
along knew the head to be current, but recorded that only when a query came. A namespace that had
been idle for a minute thus had no eventual reads in an outage. The age now counts from the last map
read that showed the tenure, if the head was read or written under that tenure. No timer or state per
namespace is needed. The bound is 54 s on the node's clock, which may run 10% slow.

## Damaged objects

An object that was truncated before the start of a requested range gave a 416, which was reported as
503 `unavailable`, an invitation to retry forever. It is now corruption: a 500 that names the object.

A deleted head cannot be told from a namespace that never existed, except by a node that has it cached.

## The cache disk

The block cache already treated every disk error as a miss. The scratch files of large merges share
its disk, and did not.

- `serve` exited if it could not create the scratch directory. It now warns.
- A failed scratch file failed the merge, so a full disk would in the end have blocked writes with
  429. A merge of up to 512 MiB is now repeated in memory. For a larger one, running out of memory is
  the worse failure, so it is attempted again at the next write or sweep.
- **Scratch files had no checksum.** A flipped bit would have been uploaded under valid page checksums,
  and the good inputs then collected. This was found by reading the code, not by a test. Each file now
  has one running XXH3, and is read back once after its last use and before the commit. A checksum per
  record would also catch a read that is wrong only once, but vectors are read as parts of records.
