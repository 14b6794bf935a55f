# A purge skipped the cache of an evicted node

**Found by** an independent test of purges.

**Symptom.** A node was paused during a purge, and was a ready member with the rows on its disk afterwards. The same held for one that a deploy restarted.

**Cause.** A purge told only the members of the current map.

**Fix.** A purge stores a record, reads the map again, and tells its members. A node lists the records when it starts, every 5 s while it is no member, and once it has joined. So either the purge sees the node, or the node sees the record.
For a namespace in its cache, the node keeps the objects that the store still has. It needs neither a clock nor state on its disk. Emptying the cache after every eviction was rejected, since that makes each pause a cache loss.

**Cost.** A purge takes one PUT and up to 0.6 s more. The sweep deletes a record after half of the erasure deadline.

**Tests.** `node_erases_the_rows_of_a_purge_that_it_missed_while_paused_or_down`, `node_erases_only_the_deleted_objects_of_a_purge_that_it_has_missed`.
