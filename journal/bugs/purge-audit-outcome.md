# The audit log called a failed purge successful

**Found by** an independent test of purges.

**Cause.** The owner logged the outcome of its deletions, and the node that had received the request erased the caches afterwards.

**Fix.** The owner erases the caches and then logs. It must not wait for a draining forwarder, whose drain waits for the purge, so that node repeats the erasure itself. So does any forwarder below format version 3, whose owner may run 0.2.0.

**Tests.** `tests/faults/purge_skips_cache_of_evicted_node.py --audit`, `purge_does_not_wait_for_the_drain_of_its_forwarder`.
