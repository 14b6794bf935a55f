# With `--validate-reads`, eventual queries failed early in an outage

**Found by** the independent test of histories: they failed after 4 s instead of about 54.

**Cause.** The option ignores the lease, so nothing confirmed a head before it was 54 s old.

**Fix.** An eventual query starts a background read of a head that is older than 2 s. That left an idle namespace failing early, so eventual queries also count
the last confirmation of the tenure. Strong queries still ignore the lease.

**Cost.** With the option, a conditional GET every 2 s for each namespace with eventual queries. The staleness bound of an idle namespace's first one assumes the lease's clock rates.

**Tests.** `eventual_queries_outlast_an_outage_with_validated_reads`, `eventual_queries_of_an_idle_namespace_outlast_an_outage_with_validated_reads`.
