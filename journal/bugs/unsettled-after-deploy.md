# A deploy after a load left the namespace unsettled

**Found by** the independent test of the core under faults: 20 segments remained 30 s after the owner's restart.

**Cause.** The settling timer was the old owner's, and a successful query did not resume maintenance.

**Fix.** A handover also lists the namespaces that await a merge, and the new owner's fence starts their maintenance. After a crash, the first read does.

**Cost.** A handover also preloads those namespaces. One that nobody reads or writes after a crash waits for the sweep.

**Tests.** `successor_settles_a_namespace_that_nobody_queries`, `any_read_resumes_the_maintenance_of_an_earlier_owner`.
