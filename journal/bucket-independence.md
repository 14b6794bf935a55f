# Leases that survive the loss of the map's bucket

## Problem

With four buckets, an outage of the one with the routing map failed 94% of all writes and 35% of strong queries, and no node passed `/readyz`. Every lease came
from a read of that one object. So each further bucket added a way to fail, and removed none.

## Options

Only the last was built. The other figures are arithmetic.

| Option | Cost | Verdict |
|---|---|---|
| A whole map in each bucket, with its own members and slots | Each join, drain and eviction once for each bucket; two reads a second for each node and bucket | A node could be a member in one bucket and evicted in another, and the rules for abandoned writes depend on one membership. |
| Consensus over the buckets | A quorum for each read and edit | It would also fail over during the outage, but needs three buckets, and replaces the lease protocol. |
| Mirrors that every node polls all the time | With 4 buckets, 0.12 reads for each query at 67 queries a second | The budget for everything is 0.05. |
| A record of only the epoch in each bucket, polled on demand | One small PUT for each edit and bucket | A node that missed the last edit before the outage has no lease until it ends. |
| **A copy of the map in each bucket, polled on demand** | One PUT of the map for each edit and bucket; a failover waits for it | Chosen. A healthy cluster reads no mirror. |

## The rules

1. A term that is not released activates 2.5 s after its owner has seen its bucket's mirror at the term's epoch or a later one.
2. A read of a mirror, sent at t, gives a lease on that bucket's slots until t + 2 s, if it shows no later epoch than the reader's map.
3. A mirror changes only by a swap that does not lower its epoch.

A later term has a higher epoch than the read of rule 2 has shown, so its owner saw the mirror change after t. A *stale* mirror is therefore as good as a current one.
Rule 1 applies from format version 4 on, and only a node with such a map uses rule 2. So release 0.3.0 never has to obey either.

A mirror can be damaged, another cluster's, or ahead of the map in a copy of the store. The map's bucket has every version first. So a node that has read the map after the
mirror may replace whatever it found, by its ETag.

## What an unreachable mirror must not do

The first design would have lowered availability in another way. A term in an unreachable *data* bucket never activates, and readiness, drains and rebalancing
all waited for every term. They now ignore such a term after 4 s. Moving it is safe: a term that never activated is not released.

## Checks

The simulation had one bucket. Half of its runs now have two or four, with outages of one bucket, and with an owner that keeps only its mirror while its successor's writes of that mirror
fail, hang or land late. `tests/mutations/patches/mirror-*` weaken each rule.

Its first runs with several buckets failed 1% of the seeds, all in the checker: it did not know where markers live, that a deletion may make a marker pending, or that
a striped segment depends on every bucket.

In the three runs of [slow nodes](slow-nodes.md#measurements), the map's bucket and then another of four were unreachable for 10 s. No query or save of the other buckets failed, none of
the queries took over 37 ms, and every node stayed ready.

## Limits

- A branch also depends on its source's bucket.
- The map cannot change during the outage. A node that fails then keeps its slots, whose reads go to their successors and whose writes wait. No node can start.
- A purge needs the current members, and so the map's bucket.
