# Zones, and warm caches after their loss

## Problem

When two of six nodes were killed, 21% of the queries of the next 10 s exceeded 50 ms, and 10% of the 10 s after those. Only a namespace above a fifteenth of its owner's cores had a
replica, and nothing knew of zones: that replica, the successor and all four observers of a node could fail with it.

## Warm caches

| Option | Verdict |
|---|---|
| Lower the threshold of replicas | A replica checks the head four times a second, and commits wait for it. |
| Cache on the predicted successor | Quotas make that depend on who else fails, and a zone is evicted in several edits. |
| Send every slot to its next node by rendezvous hash | The slot counts become uneven, and evening them out moves further slots cold. |
| **Mark busy slots in the map, and send only those to their *standby*** | Chosen. The standby is the first node by rendezvous hash outside the owner's zone. The other slots fill the quotas. |

An owner nominates the namespaces with the most queries for each byte, up to a quarter of its cache and half of its slots. A standby loads one at a time, at 20 MB/s, and only while its
own loader is idle, so that it does not compete after a cache loss.

The first version read each head on a timer. A test that idle namespaces cause no storage request caught that. A nomination now states the size of the owner's objects,
and the standby reads the head only if its own differs, at most once for 200 queries.

Until the new term is active, about 4 s, a strong query must still read the head. So a third of the queries take over 80 ms for that long, whatever is cached.

## Detecting the loss of a zone in one step

With four random observers, 11% of a failed third has fewer than two live ones, and needs a second round of 1.3 s.

| Option | Verdict |
|---|---|
| Interleave the zones on the ring | Each join or eviction shifts most ranks, which restarts the observations in the middle of a zone's eviction. |
| **Also let the two nearest predecessors in other zones observe** | Chosen. No node of 300 observes more than 12. |

Reports also waited 500 ms for each group of paused coordinators: 4.75 s until every slot of 102 nodes was active, in virtual time. An observer now looks for the coordinator when a peer has
been silent for 500 ms, and skips members that have been silent for 250 ms. The test's three seeds are below 4.7 s.

With two zones, the loss of one leaves no majority, and so takes the 11 s of a takeover.

## Measurements

The three runs of [slow nodes](slow-nodes.md#measurements), for the 10 s after two of six nodes failed. No query or save through the others failed.

| Zone | Slowest query, ms | Over 50 ms | More than one round trip | p99 from 5 s on, ms | Writes resumed, s |
|---|---|---|---|---|---|
| Killed | 372, 376, 369 | 7.2%, 7.2%, 10.6% | 0.2%, 0.1%, 0.5% | 16.5, 12.8, 9.5 | 4.1, 4.1, 4.1 |
| Paused | 629, 628, 596 | 11.5%, 10.1%, 10.8% | 0.7%, 0.5%, 0.2% | 13.9, 12.1, 12.3 | 4.2, 4.2, 4.4 |

Between zones, the nodes sent 12.9 to 15.9 KB for each query, writes included. At $0.02 a gigabyte, that is $0.26 to $0.32 for a million queries, or about $500 a day at 20,000 a second.
Two thirds of the forwarded requests cross a zone, since a client chooses its node at random.
