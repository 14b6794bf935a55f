# A node judges its peers by its own delay

## Problem

Every detector of a slow or failed peer had a fixed timeout, from 60 ms on, and answered it with more messages or fewer nodes. A delay that all nodes shared therefore [sustained itself](bugs/collapse-4-failure-detection-saturates-core.md).

## Design

As in Lifeguard (Dadgar et al., 2018), a node estimates its *local delay*. It is the greater of two values from the last 2 s:

- the lateness of the control thread's ticks;
- the lower median, over the observed peers, of their longest heartbeat. It needs two peers that answer.

Below 20 ms it counts as zero, so a healthy cluster has exactly its former timeouts. Otherwise three times the delay, and at most 6 s, is added to the start of a link check, the start of its relays, the repeats of a probe, a read's fallback, the suspicion and the timeout of each membership message.
A suspect also gets four times as long as the majority has just needed. Late ticks stretch the interval of heartbeats to at most 750 ms. No duration of leases, activations, pauses or the order of writes depends on any of this.

| Rejected on paper | Reason |
|---|---|
| The shortest round trip | It is zero if one peer shares the machine |
| Counting unanswered heartbeats | A partition or a lost zone would look like a local delay, and be detected late |
| No checks at all while the node is slow | A node with long round trips would never find a relay for a broken link |
| A token bucket for link checks | The loss of a zone empties it just when a broken link needs a check. With the scaled timeouts, a shared delay starts no check |

## Measurements

Membership messages of 12 nodes in 10 s of virtual time, which are normally 1,920:

| Case | Before | After |
|---|--:|--:|
| Each process runs for 33 of every 400 ms | 9,835 | Under 1,280 |
| All links take 300 ms | 5,760 | At most 2,016 |

With one binary and `short_pause_of_many_nodes_blocks_writes_indefinitely.py`, none of the writes succeeded from 30 s after the pause if the delay was forced to zero. With the delay, all did from 7 s after it.
The final code held in one run each with 48 and 54 nodes. In the first, the pause demoted two nodes for about 20 s.

## What followed

Bucket tests, mirror polls and probes had no budget, only demotions had a rate limit, and each fallback renewed the failover mode. [congested-membership.md](congested-membership.md) changes that.
