# The busiest namespaces failed queries after a cache loss

**Found by** [the run on 300 machines](../full-scale-version-5.md): 6,000 to 14,000 queries got a 429 in each loss, and at twice the rate the busiest namespace did not recover.

**Cause.** Only two replicas stayed, and none was added before the owner had loaded the namespace. Small GETs saturated their cores, and they then [left as slow nodes](../full-scale-version-5.md#where-the-time-went).

**Fix.** [Cold replicas](../cold-replicas.md). On 30 machines the failures fell from 3,321 to 18, so the bug is not closed.

**Tests.** `further_replicas_take_queries_during_a_long_load_after_a_cache_loss` fails without the relay, and `frequent_queries_of_a_loading_object_share_their_requests_at_once` without the units.
The test that only two replicas stay now applies to a large namespace in one partition, with the same assertions.

**Open.** `cache_loss_exceeds_limits.py --busy` is the expected failure: on one node with a link of 70 MB/s, most of 200 queries get a 429 for query memory, as on 0.4.0. Its control holds.

[Concurrent loads](../concurrent-loads.md) has the cause for a large namespace in one bucket, and a prototype.
