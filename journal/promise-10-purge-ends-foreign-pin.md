# The purge of a branch ended a pin of its source

**Found by** the independent test of the data lifecycle. The reverse held too.

**Cause.** An owner protects a pin by renewing the grace period of its objects. A purge applied its period of 0 to other namespaces' garbage as well.

**Fix.** The garbage of any namespace that exists counts as used for the configured period. That alone made a purged branch retain its own garbage,
so its purge first marks that as expired.

**Cost.** One more swap in the purge of a branch. A source's purge reports a branch as retaining for the grace period, unless that is purged too.

**Test.** `a_pin_outlasts_the_purge_of_a_namespace_that_shares_its_objects`.
