# What a congested node may attempt and move

This follows [local-delay.md](local-delay.md), whose timeouts were not enough. With them, 54 nodes on one core collapsed half a minute after a pause, and 231 on six cores when a third of them returned.

## Where the time went

One profile of 270 nodes with one query a second each, which was scraped once a second, and one of 231 after the collapse.

| Part | Share of the cores |
|---|--:|
| Healthy: the control thread, mostly for heartbeats | 34% |
| Healthy: `/metrics`, which checked the lease of each of the 16,384 slots | About 14% |
| Collapsed: the control thread | 54% |

In the collapse, each slow read probed its owner ten times a second, and made a cold successor read the head. Each node that found no coordinator probed all 63 voters, and then requested a takeover.
Relays overtook the new connections of working links. The map had two edits a second, each of which every node replays.

## Design

A node is *congested* while its local delay is 100 ms or more, and for 5 s after that. It has [one budget](../crates/coldtier-runtime/src/attempt_budget.rs) of 256 attempts, to which each reply of a peer and each poll of the map adds a tenth.

| Attempt | Is paid for |
|---|---|
| A repeated connect | Always. One that wins is refunded |
| Probes of buckets other than the namespace's | Always. A congested node probes none |
| A check of a link or of connections | After any local delay. One that confirms a relay is refunded |
| The probe of a slow read's owner, and so its fallback | While congested, or while the request threads are late. Its interval is half of the read's age |
| A fallback after a 503, a test write, a mirror's poll, the probes of further coordinators or voters | While congested. One mirror in each round is free |
| The successor's early read of the head | Never sent while congested |

A node without delay pays for no attempt that a failover needs. The loss of a zone would otherwise empty the budget just when it is needed.

| Move of slots | Limit |
|---|---|
| Removals by a congested coordinator | A tenth of the members in 30 s. One that answers must fail for 8 s. A closed port, or 8 s of silence, is exempt |
| A takeover by a congested node | After 8 s without a majority, and only of members that stay silent for 8 s more |
| The return of a process that was evicted again | After 1 s, doubling to 8 s |
| Exchanges | A tenth of the slots in 30 s, and none under congestion |
| Demotions | 2% of the members in 30 s. None for 10 s after a pause or a stall of most peers, or for a lack of cores at 1.5 times the node's usual work |
| Other edits after a local delay | 10 ms apart for each member, up to 2 s |

Continuous fallbacks keep the failover mode of admission for at most 30 s. Two of a member's observers send it four heartbeats a second, and the others two.
The budget replaces the connects' 256 permits. No duration of leases, activations, pauses or the order of writes has changed.

## Gains

[The guard](../crates/coldtier-server/tests/server/cluster/overload/shared_machines.rs) runs 30 nodes on six machines with 40 buckets in virtual time. Each row disables one rule. Rates are for one node and one second.

| Disabled | Scenario and figure | With the rule | Without |
|---|---|--:|--:|
| The link's window | Cache loss: loads in the second 5 s, MB/s | 1.4 | 0.5 |
| Shedding by a late timer | A quarter of the cores: queries in time in the second 5 s | 45% | 7% |
| The budget | Membership messages in the 10 s after that | 24 | 59 |
| | Cache loss: mirror polls and bucket probes from 10 to 20 s | 3 | 25 |
| The local delay | A quarter of the cores: fallbacks | 0.3 | 11 |
| | Starved machines: running nodes evicted | 1 | 27 |
| The limit on removals | The same | 1 | 4 |
| The 10 s after a pause | Pause of all nodes: demotions | 0 | 1 |

The rules were switched off at run time in one binary, as the `overload-*` patches do. With all of them off, all four tests fail; release 0.4.0 itself was not built with them. The four take 53 s of CPU time.
The gains of the takeover's wait, the rejoin's wait, the spacing of edits and the rule for more work were not measured alone.

## Real processes

231 nodes on six cores have the ratio of 1,000 on 26. They ran the command of [full-scale-version-4.md](full-scale-version-4.md) at one query a second each, on a busy machine. Each column is one run.

| | Before | After | Again |
|---|---|---|---|
| Steady: CPU time for each query; p99, ms | 18.5; 345 | 14.9; 114 | 14.0; 117 |
| A third is killed: failed saves | 39% | 1% | 4% |
| It returns, first 30 s: failed queries; saves | 5%; 100% | 0; 2% | 1.5%; 23% |
| The next 15 s: failed queries; saves; p99 | 19%; 100% | 0; 0; 90 ms | 0; 0; 424 ms |

The versions did not alternate. After the change, no and one running node were evicted, and six and nine demoted. Not all returning nodes were ready within the 30 s.
Unoptimized builds of the steps in between recovered only partly, and one that was saturated before any fault did not. **1,000 processes were not run:** the quiet machine did not permit their threads.

The two scripts of paused nodes and their controls held in three runs of three. With `--node-count 54`, the code before collapsed in both runs; the new code held in one.
That variant's failures "before the pause" mean that its core was already saturated: 54 nodes use 70% to 91% of one, by the load of the machine. Its control failed so once, while the machine was out of memory.

## What failed

| Attempt | Result |
|---|---|
| One threshold of 100 ms for all attempts | On saturated cores the median stays below it while the tail does not. 231 nodes took 640 working links for broken |
| A limit that each coordinator counts for itself | The coordinator changes under congestion: six of 30 were displaced. The maps now give the count |
| Evicting the first tenth of the suspects at once | Running members used the allowance, and the killed one waited |
| One round of probes for the majority | A starved coordinator's own probes outlast their timeout. It now repeats those without a reply |
| Links of 0.8 MB/s a node in the guard | The window's least size exceeds such a link's queue, and loads got nothing for 20 s. The guard has 3 MB/s |

**Wrong guess:** that evictions and rejoins sustain the collapse of many processes. The first run that was examined evicted no running node.

## Open

- While the control threads of a third of the nodes lack half of their CPU time, reports are rare. In the guard, a node that was killed then stayed in the map for the remaining 15 s, and left within the next 15.
- At two thirds of the cores, 15% of the queries still take over 2 s from 12 to 17 s after a pause of 3 s.
- One failed request still tests every bucket.

## Goodput

At twice the capacity, the index had 28% of the core, against 27% while the capacity was measured, and answered a fifth fewer queries with it. Refusals took about 5%.
So the miss is mostly the cost of the segments and deletions that the run's edits add, and shedding cannot close it. Nothing was changed for it.

Three runs of [its command](early-refusals.md#results) on a busy machine kept 75%, 92% and 80% at twice the capacity, and 42%, 66% and 40% at eight times. That is 103% to 129% of the final capacity at twice.
One run before these changes kept 79% and 39%, so they show no gain.
