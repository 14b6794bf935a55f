# One window for a congested link

## Problem

[The limit of one query](store-congestion.md#refusing-the-excess) applied to each bucket. With 40 buckets it did not relieve the node's own link, so the queue formed in the network, where loads had [one connection among hundreds](bugs/collapse-2-cache-loss-on-slow-links.md).

## Design

Every 200 ms the node compares the age of each arriving part of a body with 40 ms plus its offset at 2.5 MB/s. That excludes the store's latency, so a slow or hanging store limits nothing.
After two slow intervals a window holds what the link delivered in one such read. It grows by up to half in each interval that is fast and has a queue, and ends a second after the last queue.

- The node's window follows the lower median of the buckets. A bucket has its own, which starts at twice the node's slowness, so one congested bucket takes only its part.
- Bulk reads have a third, in reads of a 32nd of the window, since TCP shares by connection.
- A query is admitted at its first read, unless more new queries wait than start in 600 ms. Its later reads pass newer queries. Writes are never refused there.
- Leases, conditional reads and all PUTs pass no window.
- No read is hedged under a limit. The refill of the hedge and retry budgets by time is now divided among the buckets: 3 hedges a second for a node, instead of 120 with 40 buckets.

It replaces the congested state of each bucket, `admit_read`, the count of pending reads, and the exemption of segments past their break-even. The pacer and the bulk window remain for links that are not congested, and yield while queries wait for a window.

## What failed

| Attempt | Result |
|---|---|
| Growth after any interval without slow bodies | At 6 times the link's rate, some intervals had hardly any part. The window grew until 80 MB were in flight on 5 MB/s |
| Exempting the queries of resident segments | The loader began all segments, and 6,000 reads queued. Now a segment with a running load is admitted behind 32 further queries, and the loader has at most 12 reads |
| Refusing only after a queue has stood for 300 ms | On paper, each pause admits 2.7 s of work at that load. So a refusal counts for 3 s |
| Short reads for loads whenever bodies are slow | Loads alone then had more connections, and delayed another node's query. They are short only while queries wait |
| One semaphore that bulk reads may exceed | A load kept one connection, and a hot segment of 24 MiB was not cached in 18 s |

A threshold of 20 MB/s was rejected on paper: a store whose connections each have 5 MB/s would be limited to one.
