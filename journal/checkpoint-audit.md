# The audit of checkpoints

## Problem

A store of release 0.4.0 may [lack a checkpoint](bugs/loss-23-restored-branch.md) whose branch still has its rows. The source's head shows no sign of that: in the fixture,
it has no checkpoint at all. So any segment of any namespace may be shared, and only the branch's head says so.

A promoted backup has the same defect, since it has each head from another time.

## Options

| Design | Verdict |
|---|---|
| Mark each upgraded head as having lost checkpoints | Each owner would read all heads: 55 hours for 40M namespaces, during which no purge succeeds |
| Repair in the daily sweep, and delete nothing for one pass | No purge for 23 hours, even in a small store |
| Repair in the sweep, and go on deleting | Loses the branch if its source comes first |
| **The nodes read each head once, together, and delete no segment until then** | Chosen |

The record `store/checkpoint-audit` has the remaining slots. A node reads its own first, and then helps with others, so it needs no peer and finishes next to nodes of 0.4.0.
It repairs through the origin's [holder list](holder-list.md), which any node may change. The audit follows each head's checkpoints, like the scan for lost ones, so a segment that moves meanwhile is found.

A node of 0.4.0 can remove a checkpoint behind the audit. So an audit under format version 4 is repeated under version 5. A new store gets a finished record from its first node.

## Cost

A node reads 16 heads at once, which is 200 a second at 80 ms. By that rate, 300 nodes take 11 minutes for 40M namespaces; this was not run.
In virtual time, eight nodes that all own every slot audit 20,000 namespaces within the 50 s that a purge waits.

Meanwhile, a purge that must delete a segment waits for 50 s and then gets a 503, and collection leaves its segments to the sweep. The erasure deadline has room for that.
One upgraded node among older ones audits alone, so in a large store its purges fail until more nodes are upgraded.
A head that the store cannot serve, as opposed to a damaged one, holds the audit until it can.

An indirect branch also gets a direct entry, which saves a search from each origin.
