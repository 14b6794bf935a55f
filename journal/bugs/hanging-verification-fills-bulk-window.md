# While the reads that verify one copy hung, another copy got a 503

**Found by** the independent test of restores.

**Cause.** A hanging read is late, so the bucket's bulk window fell to its minimum: the metric showed 4.2 to 4.4 MB. The read kept its 4 MiB of that through all its retries.
The other copy passed [the copy window](hanging-copy-blocks-other-tenants.md) after 8 s, and then waited for the bulk window beyond its deadline.

**Fix.** An overdue read gives up its share of the bulk window too.

**Cost.** The other copy still waits up to 9 s. Below 0.5 MB/s, a healthy read is overdue, and one further bulk read can run beside it.

**Test.** `stalled_copy_fails_other_copies.py`.
