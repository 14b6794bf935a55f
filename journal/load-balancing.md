# Placement by load

## Problem

Placement counted slots. Under Zipf traffic a few slots have most of a node's load, and nodes of different sizes got equal shares.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A weight for each slot in the map, and a deterministic placement by weight | Each node needs its load right to 5%, so at 1,000 nodes the map would change every few seconds for ever. The moves would be cold, since nobody prepares a rebalancing. |
| One cost of load plus a constant for each slot | A constant that spreads idle slots also loosens the bound: with 10% of the capacity and a utilization of 40%, to 1.37 times the mean. |
| Overloaded owners give slots away | Each join or eviction evens out the counts again, and undoes that. |
| **Quotas of slots by capacity, and exchanges of heavy slots for light ones between two nodes** | Chosen. The two do not interfere, the map has no weights, and a balanced cluster makes no edit. |

A node measures the CPU time of each slot's requests over 30 s. Work as a replica or a worker counts toward its load, but cannot be exchanged. If it is 15% above the mean of
eight random members twice in a row, it evens out its load with the lightest of them. Both load the other's namespaces first, and the coordinator applies all moves or none.

Against oscillation:

- The first 3 s of a slot are not measured, and a node with a slot of under 9 s takes no part. So nothing moves during a deploy or just after a failure.
- An exchange never shifts more than the difference, so a slot that is heavier than that stays. Replicas divide such a namespace.
- An exchange must shift 3% of the node's load, and a node below 10% of its capacity starts none.

The first version had 15 s, 12% and 5%. Among six nodes at a sixth of their capacity, with branch switches of 2,000 rows, it made 18 exchanges in 6.5 minutes.
The present one made 5, 8 and 2 in runs of 4 minutes, each with eight failures.

## Measurements

After 40 s of Zipf traffic over 60 namespaces, the busiest of six nodes had 1.37, 1.18 and 1.53 times the mean CPU time. The first namespace alone has 21% of that traffic, or 1.3 nodes' share.
In virtual time, 12 nodes of two sizes go from over 1.6 to under 1.3 within 75 s, and then stop exchanging.

The same test, run once with 102 equal nodes, 1,500 namespaces and only queries, has this multiple of the mean on the busiest node. Its Zipf exponent is 0.45, at which the first
namespace has about one node's share. With an exponent of 1 the bound also needs replicas, and that was not measured. The p99 stayed at 4 ms.

| Seconds | 0 | 15 | 30 | 45 | 75 to 120 |
|---|--:|--:|--:|--:|--:|
| Busiest node | 1.88 | 1.42 | 1.26 | 1.19 | 1.15 |

A run of 102 processes gave no figure: the machine's load average exceeded 200, and the benchmark lost a connection.
