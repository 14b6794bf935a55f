# Membership and placement

## Problem

Up to 1,000 nodes must agree on the owner of each slot, with object storage as their only shared
service. Writes must resume within 5 s of a failure, of which the activation of a tenure takes 2.5 s.
A swap of the map takes 80 ms and a lost race 160 ms, so 100 nodes that each edit the map for
themselves would need about 16 s to start. [Leases](lease.md) keep every membership error harmless
to correctness, so the goals here are speed and stability.

## Failure detection

| Option | Verdict |
|---|---|
| Heartbeats as PUTs | 12.5 times the price of a read, and one more round trip to notice a failure. |
| Every node probes every other | 4 million messages a second at 1,000 nodes. |
| A gossip library (foca, chitchat) | Not tried. The member list already lives in the map, so only the detector would be used, behind adapters for the clock and the transport. |
| **Four observers per member, on a ring in random order** | Chosen: 16 requests a second per node at any size. |

An observer reports a member after 1 s without a healthy reply; a reply with an expired lease is not
healthy. Reports go to the first healthy member of the map. That coordinator evicts a member on two
reports, if it hears from a majority and the member does not answer it within 100 ms.

The control thread accepts all connections and keeps those that start with a membership message, so
a node whose request threads are saturated still answers heartbeats on the same port.

Each rule against flapping was disabled in turn, to check that it is needed:

| Disabled | Result |
|---|---|
| Eviction needs a majority | Only the test of losing many nodes fails. The partition tests were expected to fail but pass, probably because an evicted node rejoins only through a member that it can reach. |
| A majority clears takeover requests | Both partition tests and the random-fault test fail. |
| The coordinator probes a joiner before admitting it | The test of a node that can send but not receive fails. |
| A node suspects nobody for 2 s after its own pause or storage failure | No test failed at first, because all simulated nodes recovered at the same instant. With one node 1 s late, the outage test fails. |

The coordinator's 100 ms probe has no such test. It is there for a coordinator that reaches both
sides of a partition and would otherwise evict both.

## Placement

| Option | Slots per node at 300 and 1,000 nodes | Moved by a join | A returning node regains |
|---|---|---|---|
| Rendezvous hashing alone (a uniform random draw, not built) | 38 to 75, 5 to 33 | Its share | All |
| Quotas with arbitrary slots (not built) | 54 to 55, 16 to 17 | Its share | Almost nothing |
| **Quotas, with slots chosen by rendezvous affinity** | 54 to 55, 16 to 17 | Its share | 95%, 91% |

Recording the previous name in each slot would return all slots, but costs bytes and fails when two
nodes restart at once. It was not built.

Measured with 16,384 slots, after every node has left and rejoined once
(`cargo test -p coldtier-cluster -- --ignored --nocapture`):

| Nodes | Map size | Slots per node | Slots regained |
|---|---|---|---|
| 3 | 49 KB | 5,461 to 5,462 | 100% |
| 10 | 50 KB | 1,638 to 1,639 | 99.8% |
| 100 | 59 KB | 163 to 164 | 98.4% |
| 300 | 85 KB | 54 to 55 | 95.2% |
| 1,000 | 122 KB | 16 to 17 | 91.2% |

Growing the map to 1,000 members in ten edits takes 73 ms of CPU in a debug build.

## Convergence

The time until all nodes are ready, share one balanced map, and every slot is leased. These are real
nodes in virtual time, with storage round trips of 40 to 120 ms and peer round trips of 2 ms. CPU
time, bandwidth and throttling are not modeled. Lost nodes are paused, so nothing refuses
connections. Ranges cover three seeds
(`cargo test -p coldtier-server --test server cluster:: -- --ignored --nocapture`).

| Nodes | Simultaneous start (map edits) | Full restart | 1 lost | 10% lost | Half lost |
|---|---|---|---|---|---|
| 3 | 0.60 to 0.80 s (4) | 3.00 to 3.10 s | 3.75 to 4.00 s | 3.80 to 4.05 s | 10.70 to 10.85 s |
| 10 | 0.55 to 1.10 s (4) | 3.00 to 3.05 s | 3.85 to 4.00 s | 4.00 s | 10.95 to 11.00 s |
| 100 | 0.60 to 1.65 s (5 to 8) | 3.10 s | 3.95 to 4.00 s | 4.00 to 4.60 s | 10.80 to 11.00 s |
| 300 | 0.55 to 1.65 s (4 to 6) | 3.10 s | 4.00 to 4.05 s | 3.90 to 3.95 s | 10.90 s |
| 1,000 | 0.60 to 1.15 s (5 to 6) | 3.10 s | 3.95 to 4.00 s | 3.90 to 3.95 s | 10.85 to 11.80 s |

Large edits have [since been paced](thousand-nodes.md#changes), which adds 2 s to a start of 1,000 nodes.

The first version of this table had constant storage latency and showed 0.45 s and two edits at every
size: all nodes ran in lockstep and fell into one batch. The jitter was added for that reason.

One run of 100 real processes (debug build, one 32-core machine with a load average near 75) was
ready and balanced 3.0 s after the last process was started, in 9 edits, and 3.4 s after a restart
that followed SIGKILL of all of them. Nobody was evicted.

The ignored test `hundred_processes_converge_without_flapping` repeats this with 80 ms of storage
latency. Its times run from the first spawn or kill until all nodes are ready with a balanced map;
after the loss of half, writes to the moved slots wait another 2.5 s for activation. No running node
was evicted, and no member or slot changed in the 10 s after each step.

| Load average (32 cores) | Simultaneous start | Full restart | Half killed |
|---|---|---|---|
| 46 | 4.3 s | 6.1 s | 7.1 s |
| 68 | 2.5 s | 5.2 s | 7.2 s |
| 110 | 3.9 s | 5.9 s | 7.1 s |

## 300 processes on one machine

An idle machine (32 cores, AMD EPYC) ran 300 nodes with one thread and 32 MiB of memory cache each, the store and the
load generator. `bench load --nodes 300 --rows 2 --namespaces 2000000 --profile instant` took 595 s. Then
`bench run node-loss --nodes 300 --rows 2 --namespaces 40000 --skip-load --profile brief --warmup 3s --duration 0s --record-rate 300`
sent 20,100 queries a second to 2% of those namespaces, six times, each after a restart of all nodes.

| Fault | Failed queries through live nodes | Slowest query | Writes resumed after |
|---|--:|--:|--:|
| One node killed | 0 of 1.8M | 87 to 179 ms | 1.9 s |
| One node paused | 0 of 1.8M | 838 to 934 ms | 2.0 to 3.8 s |

No answer was stale or wrong, and only the paused node ever saw its own eviction. The write figures are optimistic: they
come from 64 recorded namespaces, of which one node in 300 usually owns none. The one run with 3.8 s matches the table above.

## A removal must be final

Simulation seed 13244, one of 100,000, committed a write over a newer one. Its client had given up without closing the
connection. The entry node was evicted, which must fence the writes that it holds, but it never saw that version of the map:

| Time, s | Event |
|--:|---|
| 8.98 | A coordinator sends a swap that admits the node. No response arrives. |
| 9.60 | The node sees itself as a member, in epoch 9. |
| 10.98 | The swap times out, and the coordinator reads the map in order to repeat its edit. |
| 11.05 | Another member evicts the node, in epoch 10. |
| 11.16 | The coordinator has read epoch 10 and admits the same incarnation again, in epoch 11. |
| 11.19 | The node reads epoch 11 and is still a member. |

The wrong assumption was in a comment: "edits are idempotent, so an unknown outcome needs no resolution". A join was
idempotent only without a removal between its two applications.

| Option | Result |
|---|---|
| Ignore the join of a node that answers the probe as a member | The first guess, made before the log showed the timeout. It never triggered, because the repeated edit does not probe again. |
| Do not repeat an edit after an unknown outcome | Closes this path only. A join can also wait in an inbox, or be part of a takeover. |
| Record each member's join epoch, and treat a change as an eviction | A node that saw neither its admission nor its eviction learns nothing, and owners would need a second check on forwarders. |
| Refuse a join that is older than the map's last removal | Exact, with one integer. In a full restart every batch removes predecessors and would void the next batch. |
| **Tombstones and an expiry** | Chosen. |

An incarnation records the epoch of its creation and can join for 64 epochs. The map keeps a tombstone of a removed
incarnation for that long, so members that lived longer leave none. One predicate, `is_retired`, makes an editor ignore
the join and makes the node choose a new incarnation. Only the first and the last option were built. All 100,000 seeds then passed.

## No join at epoch 64

A new process has an incarnation from epoch 0. At epoch 64 it judged that incarnation on the map that it saw, where it was still valid,
and the editor judged it on the next version, where it had expired. Nothing else edited the map, so the node stayed unready, and silently.
Both now evaluate one predicate on the same version. The joiner's side moved, so a new node also gets past a coordinator of release 0.1.

100,000 seeds missed it because a run has 9 map edits on average, and the fault needs the map to rest at exactly 64. Shrinking the limit would
have made it a parameter of every map. Instead, a tenth of the faults first advance the epoch to within three of an expiry. The old code then
failed 35 of 1,500 seeds, first seed 2. The limits on swap ids and receipts became settings, which most seeds shrink to between 1 and 8.

| Also found | Change |
|---|---|
| A jump of zero epochs rewrote the map with a new ETag. Nodes adopted an ETag only with a newer epoch, so every later swap was rejected. A copy in place can do that to a real bucket. | Adopt the ETag of the current epoch too. |
| By reading: in a full log, the receipts of one group displaced each other. | Only receipts of earlier commits are displaced. |

## Healthy nodes were evicted

The simulation checked only that the cluster recovers, which it does after any eviction. Some seeds now inject one fault alone, and check who
remains. The first version of those faults reproduced nothing in 129 checks:

- An isolated member that requests a takeover is evicted by the majority first, which voids its request. It must be evicted *before* it asks.
- One node with a working map bucket makes one report about each other member, and an eviction needs two.

With both corrected, the old code failed 66 of 93 checks.

| Cause | Failed checks | Change |
|---|--:|---|
| A member checked each takeover request once, even if its own links were down at that moment. | 44 | It repeats the check while the request stays. |
| Members without a lease counted toward the majority that evicted them. | 22 | The table below. |
| Found after those two changes: the 100 ms probe of a suspect ran beside the 500 ms probe of the majority. When the coordinator's links returned between the two timeouts, it evicted the member that had just given it the majority. | over 10 of 81 | Suspects are probed after the majority has answered. |

| Members that answer but have no lease | Evicted at a lease age of |
|---|---|
| One, or up to a tenth | 2 s, as before |
| A larger minority, or any within 10 s after a wider fault | 10 s |
| Half or more, and for 2 s afterwards | Never |

Requiring only a healthy majority would still let a slow bucket evict 49% at once, and then 49% of the rest. Never evicting more than a
tenth would leave a third of the namespaces unwritable while one zone of three is cut off from storage. The price of the last row is that
such a majority keeps its slots, and refuses their writes, until it recovers or is stopped.

## Readiness in a storage outage

Every node fails `/readyz` in an outage, so a load balancer dropped all of them, and the promised eventual reads with them. `/readyz` is
documented as "takes reads and writes" and deploy scripts wait for it, so it stays. Probing `/healthz` would keep starting and draining nodes.
`/readyz/reads` fails for lack of storage only if half of the node's observed peers have kept their leases for 2 s since its own expired.
It uses the existing heartbeats.

## Known limits

- A cluster of two has no majority after one failure, so it fails over by takeover in about 11 s.
  Letting exactly half of the members evict, with a tie-break, would fix half of those cases.
- If only the link between two nodes is broken, there is one report about each and nobody is
  evicted. Writes between the two fail, since a request is forwarded only once.
- A dead member that has fewer than two live observers is evicted in a later round. This is the
  likely cause of the 4.60 s above. When half of 1,000 nodes were lost but a majority of the voters
  remained, one seed needed 16 edits and 19 s.
- When 100 processes get SIGTERM together, they close their ports before they leave, so their
  removals are not batched. The last exits took 5.7 s, which is the timeout, so some entries remain
  and a restart under new names needs a takeover.
