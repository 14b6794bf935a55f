# With `--validate-reads`, eventual queries failed early in an outage

**Found by** the independent test of histories: they failed after 4 s instead of about 54.

**Cause.** The option ignores the lease, so nothing confirmed a head before it was 54 s old.

**Fix.** An eventual query starts a background read of a head that is older than 2 s. Using the lease for eventual queries would restore the assumption
about clocks that the option removes. So with the option, the 54 s count from a namespace's last query before the outage.

**Cost.** With the option, a conditional GET every 2 s for each namespace with eventual queries.

**Test.** `eventual_queries_outlast_an_outage_with_validated_reads`.
