# Polls queued behind the writes that waited for their memory

**Found by** the independent test of writes. With a FIFO connection pool, 130 of 300 SDK writes of 1 MB failed for good, without a fault.

**Cause.** Bodies with a 202 held the budget. Later writes waited for it on every connection of the pool, and the polls queued behind those. After 10 s the node dropped the first bodies.
The budgets of forwarded and of decompressed bodies had the same deadlock.

**Fix.** A write that its client will confirm does not wait for a body budget while late polls of its API key hold a quarter of what that budget has granted. It gets a 429, which frees its connection.
A poll is late after 2 s, or after 500 ms for a small write, which is refused within 750 ms anyway. `Retry-After` grows with the retry count, and spreads the refused bytes at 12 MB/s. While such writes arrive, the bodies stay for up to 30 s, since their polls may follow slow uploads. But a poll precedes the retries of those writes, so a retry waits, and displaces the bodies of over 10 s.

| Rejected, by reasoning | Why |
|---|---|
| Spill the bodies to disk | Every write gets its 202, so the first polls follow the whole load. Their attempts expire after 10 s, and each second challenge queues behind all first polls again |
| A 307 instead of a 429 | It would use up no retry, but a plain `httpx` client follows no redirect |
| Answer without a challenge | It gives up the order behind a proxy |
| A constant `Retry-After` | The retries form the same queue, so five attempts admit only five budgets |

**Two regressions of the first version**, found by the independent test of deploys: any series of refusals kept the bodies, for 75 s. After a worker had exited before its polls, 8 of 36 calls of its key failed. The test for abandoned bodies had only one later call, whose delays ended the series.
That version also used 500 ms for bulk writes, so a client with a round trip of 0.7 s got 63 to 92 needless 429s in 320 calls.

**Cost.** A client without retries sees 429s where it waited. After a client has abandoned large bodies, the next bulk write of its key gets 429s instead of waiting, for up to 30 s if its client counts no retries.
Other keys still displace a body after 10 s without a poll.

**Tests.** `queued_polls_fail_sdk_bulk_writes.py`, `abandoned_bodies_block_writes_of_their_key.py`, and the module `operations::queued_polls`.
