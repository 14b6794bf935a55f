# Usage by namespace and key

## Problem

An operator could not tell which tenant caused a load, or limit it. A label for each of 40M namespaces is impossible.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Where to count | The owner: it misses the requests that are refused before forwarding | The node that the client calls. Behind a load balancer, each node sees a sample of the whole cluster |
| Busiest namespaces | A counter in the registry: only owners have entries. Space-Saving: it overcounts rare names, which then appear busy | 512 counters in windows of 30 s; a full window drops those up to its median. It only undercounts |
| Rate limit | One for the cluster: it needs coordination on the query path. The limit divided by the node count: it starves a client with one connection | One for each node, which the setting's name states |

The rejected options were not built. A request takes two or three short locks, and allocates only for a name that is not tracked; this cost was not timed.
In a test, a namespace with 1% of 50,000 requests among 49,500 others keeps its exact count.
With a limit of 20 a second, the Python SDK got 79 answers and 2,049 refusals in 3 s: the burst and three seconds' rate.

A rate-limited request counts neither against the node's retry budget nor in the histogram that the availability alerts use.

A wrong guess: that `prometheus-client` leaves label values unescaped. A test with a quote in a key's name showed them escaped twice.
