# One namespace's hanging reads blocked all copies from its bucket

**Found by** the independent test of restores: the segments of other namespaces reached the backup after 37 to over 50 s instead of 1.1 s.

**Cause.** A read keeps its share of [the copy window](../copy-window.md) through all its retries, and the next read of its tenant holds the turn.

**Fix.** A read is overdue after 8 s. It then counts only against its own tenant, and the others bypass the turn.

**Cost.** Other tenants still wait up to 9 s when a read begins to hang. Below 1 MB/s a healthy read is overdue too, so concurrent copies of several tenants can each have one in flight.

A copy within the store [also needed the bulk window](hanging-verification-fills-bulk-window.md).

**Test.** `hanging_reads_of_one_tenant_do_not_block_the_transfers_of_another`.
