# promise-13: a query with many ranges refused itself

- **Found by** the independent test of storage and disks.
- **Symptom.** With stripes of 4 KiB, a query that read 30 MB got a 429 from an idle node.
- **Cause.** Each GET checked for a backlog, which included the earlier GETs of its own round.
- **Fix.** Unless the store throttles, the first request of a caller decides for all of them.
- **Cost.** The queue can exceed its limit by one round.
- **Test.** `a_query_is_not_refused_for_its_own_backlog`.
