# The purge of a branch ended a pin of its source

**Found by** the independent test of the data lifecycle. The reverse held too.

**Cause.** An owner protects a pin by renewing the grace period of its objects. A purge applied its period of 0 to other namespaces' garbage as well.

**Fix.** The garbage of any namespace that exists counts as used for the configured period. That alone made a purged branch retain its own garbage,
so its purge first marks that as expired.

**Cost.** One more swap in the purge of a branch. A source's purge reports a branch as retaining for the grace period, unless that is purged too.

**Test.** `a_pin_outlasts_the_purge_of_a_namespace_that_shares_its_objects`.

## Unpinned garbage

That fix made a purge leave every object that a related namespace had replaced in the last two minutes. A purge now asks that namespace's owner for its pins, and spares
all recent garbage only if the owner does not answer. Tests: `purge_deletes_an_object_that_a_related_namespace_has_just_replaced`, `purge_asks_the_owner_of_a_branch_for_its_pins`.
