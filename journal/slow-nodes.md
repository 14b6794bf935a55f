# Slow nodes

## Problem

One node of six that ran for 10 of each 100 ms raised the cluster's p99 from 5 to 329 ms, and one whose store link added 700 ms to 789 ms. It answered its
heartbeats within their second, so it stayed ready and kept its slots.

## Routing around it is not enough

A strong query on another node needs the owner's confirmation, which is slow, or a read of the head, which takes 80 ms. Neither meets 25 ms. Only a new owner does,
so the slots must move within the 5 s. One edit does both: a *slow* member stays in the map, but has no slots, and is no replica, worker or coordinator.

## Who decides

| Option | Verdict |
|---|---|
| Entry nodes compare the latency of forwarded queries | It mostly shows which node has the expensive or cold namespaces. |
| Observers report slow heartbeats to the coordinator | Needs votes, and shows neither the disk nor the store link. |
| A fixed limit on each delay | An overload or a slow store would demote every node in turn. |
| **Each node compares its own delays with those of its four ring successors** | Chosen. Their reports are in the replies to its heartbeats, so it costs no message. |

| Resource | Sample | Slow above | Not if the node |
|---|---|---|---|
| Threads | Lateness of a timer on the request threads, less the process's CPU time meanwhile | 12 ms + 3 × peers | |
| Cores | The share of time in the kernel's run queue | 0.5 + peers | Uses 60% of its capacity, or twice the peers' share |
| Peer links | The shortest round trip to its successors, or from its observers | 12 ms + 3 × peers | Computes or transfers that much |
| Store link | The fastest of three polls of the map | 80 ms + 1.5 × peers | Transfers twice as much, or is throttled |
| Disk | The mean of foreground reads | 20 ms + 3 × peers | Computes or reads that much |

A delay with more work than the peers have is load. Demoting for it would move a heavy tenant from node to node; [exchanges](load-balancing.md) handle it.
The coordinator refuses to demote more than a third of the capacity, or a single node with more than half.

## Wrong guesses

| Guess | What happened | Change |
|---|---|---|
| Equal windows make a shared fault look equal | In 9 of 31 simulated checks of one or all nodes, a shared fault demoted the first node to cross its limit, before its peers' reports had. | A node compares the lower of two periods with its peers' higher one. |
| A node may go as soon as its successors are warm | With nothing to load, a slowness of 1 s moved its slots. | Every comparison for 0.7 s must agree. |
| A node whose every heartbeat is slow has a slow link | When five of six nodes stalled in step, the only fast one was demoted. | A peer's stall counts as its link's delay. |
| Outbound round trips show a slow link | By reasoning: not if only the connections *to* the node pass a slow proxy. | An observer states its last round trip in its heartbeat. |

## Return

A demoted node has no load, so a slow disk or contention for cores no longer shows. It returns after 20 s without slowness, and loads its namespaces first. Each relapse
within 10 minutes doubles that time, up to 30 minutes: a node that is slow only under load gets 7 tries in the first hour. A node that stays measurably slow gets none.

While its threads or peer links are slow, it also fails `/readyz`, since it delays what it forwards.

## Not detected

Packet loss below about 30%, a slow link to only some peers, slow uploads alone, and either peer link of a cluster of two.

## Measurements

```sh
coldtier bench run failure --nodes 6 --zones 3 --buckets a,b,c,d --cores-per-node 1 --namespaces 60 --rows 2000 --rate 400 \
  --warmup 40s --duration 10s --recovery 2s --check-count 300 --traffic-seed N \
  --failures kill-zone,pause-zone,map-bucket,data-bucket,starvation,contention,store-link,peer-link
```

Three runs of a development build, on a machine whose 32 cores had a load average of 70 to 110. The nodes used a sixth of their cores, so this is not peak load. No answer was wrong.
The figures of the problem come from another script, and the versions did not alternate.

| Failure | p99 through the others from 5 s on, ms | Failed queries |
|---|---|---|
| Runs for 10 of each 100 ms | 15.0, 10.8, 13.0 | 0 |
| Store link adds 700 ms | 13.1, 11.3, 11.3 | 0 |
| Peer links add 30 ms each way | 18.7, 11.9, 9.7 | 0 |
| Nine busy processes on its core | **33.6, 41.3, 46.1** | 37 before the demotion, 0, 0 |

Each run had exactly four demotions. The last row misses 25 ms although its node was demoted; the cause is not established. A slow disk was tested only in virtual time.
