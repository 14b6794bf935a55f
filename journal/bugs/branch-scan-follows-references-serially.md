# The scan after a lost index took 240 ms for each branch

- **Found by** the independent test of the fixes of storage.
- **Symptom.** With 600 branches of an unrelated source, purges got 503s, and the first succeeded after 191 s.
- **Cause.** `scan_descendants` followed one reference at a time, with three round trips each.
- **Fix.** It follows 16 references of a level at once. A chain of branches still takes three round trips for each link.
- **Test.** `scan_follows_many_unrelated_branches_within_its_documented_time`.
