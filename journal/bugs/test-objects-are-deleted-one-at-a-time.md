# The test objects of an outage are deleted one at a time

**Found by** seed 40441 of the simulation at `780cfd1e`.

**How it showed.** `NoRecovery`: three objects under `write-test-1/` remained after 90 s.

**Cause.** Three buckets applied writes late for 40 s. Each failed test of a bucket left its object, 347 in all, and the sweep deleted them in sequence after its grace period of 25 s.

**Wrong guess:** that the writes of those keys long after the faults were further tests. They were the sweep's deletions.

**Fix.** Eight deletions run at once.

**Test.** `sweep_deletes_many_test_objects_concurrently`. Its first timeout counted one storage delay for each request instead of two, and failed with the fix too.
