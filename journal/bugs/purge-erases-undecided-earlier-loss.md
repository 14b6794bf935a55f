# A purge erased an earlier loss once the latest had no snapshot

**Found by** the independent test of restores, after [the first fix](purge-erases-first-of-two-losses.md).

**Symptom.** The second of two losses ended with a deletion, or was restored or overwritten. A purge then erased the first in both stores, and reported nothing as retained.

**Cause.** The purge kept `lost_commits` restore points only while the latest loss had one.

**Fix.** It keeps them all unless a client has deleted the namespace since the latest loss. A decision on one loss makes the previous one the lost copy, which the status then reports.

**Cost.** Each loss needs its own restore or overwrite. Beside a proven loss, the restore point of a merely possible one is kept too.

**Test.** `purge_keeps_the_first_of_two_losses_until_it_has_its_own_decision`.
