# Read replicas and warm standbys

## Problem

One owner serves a namespace, so its throughput ends at one node: `baseline` answered 2,190 to 2,610
mixed queries a second on three nodes of two cores and left more than half of the cores idle.

## Freshness

Only the last option was built.

| Option | Verdict |
|---|---|
| The replica reads the head from storage | 80 ms a query. It is the fallback. |
| Replicas hold leases, and a write waits for them | Reads need no message, but one paused replica stalls every write for 2 s. |
| **The replica asks the owner** | One message per batch, and writes do not change. |

One check is in flight per replica. The queries that arrive meanwhile share the next, so a query waits
for 1.5 peer round trips on average. The reply is a head sequence, not a time, so no clock is compared.
It carries the head if that has changed, and up to 8 MiB of new segments: otherwise every flush of the
tail would stall the replica's queries for a storage round trip.

The simulation makes namespaces hot in three of five seeds. Letting a query share the check in flight
gives a stale read at seed 19, and answering a check without a lease is caught at seed 45.

## Which nodes, and how many

| Option | Verdict |
|---|---|
| List replicas in the map | Every hot namespace would edit the one object that all nodes read. |
| Multiply the owner's load by the current count | It compounds while new replicas are still loading. |
| **Replicas report their load in each check** | Kept. The owner states the count in a response header, and every node ranks the members by the placement hash. |

A namespace that is not hot has no entry. It pays a few lookups in tables that are usually empty.

## A warm standby is not worth its disk

`experiments/warm-standby/run.sh` kills one of three nodes under 200 queries a second on 12 namespaces
of 50,000 rows. For the standby, the other two already hold its data in memory and on disk, which is
the best case. Debug build, 32 cores with a load average near 100, alternating runs of 15 s with about
2,890 queries:

| | p99 ms | Slowest ms | Queries that read storage | MB read | Failed |
|---|---|---|---|---|---|
| No standby | 168, 283, 341 | 617, 734, 922 | 108, 102, 96 | 533, 599, 505 | 0 |
| Standby | 139, 92, 90 | 925, 476, 634 | 99, 108, 94 | 320, 130, 208 | 0 |

A standby shortens the slow queries but not their number: until the next tenure activates, each strong
read needs the head from storage wherever the segments are. Both variants stay under the limit of
1.5 s. Doubling the disks for a few seconds per failure was rejected. Hot namespaces have replicas
anyway, and those are the likeliest next owners.
