# Overlay queries failed while both namespaces were written

**Found by** the independent test of the fixes of queries. The fix of wrong-31 had caused it.

**Symptom.** With 9,000 paths in the overlay, on a store without latency, 2% to 14% of the queries got a 503.

**Cause.** Each round opened the overlay with all its values. The ages of so large a reply were less precise than the interval between commits, so no two periods were known to overlap.

**Fix.** Further rounds open the overlay without its values, which one message then reads from the final snapshot. It needs format version 5.
The script had no failure in 206 queries, in one run.

**Second fix.** A link that is slower than the commits of both namespaces still gave a 503. After four rounds, the overlay's owner now [pauses its commits](../overlay-snapshots.md#if-both-keep-committing).

**Tests.** `tests/faults/overlay_query_fails_while_both_are_written.py`, `query_succeeds_although_both_namespaces_never_stop_committing`, `queries_over_slow_links_leave_the_writes_half_of_the_time`.
