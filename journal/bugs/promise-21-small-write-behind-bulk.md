# A small write waited behind bulk writes

**Found by:** The independent stress test.

**Symptom:** A write of 129 rows and 2 KB took 1.13 s under a bulk load, and one of 128 rows 0.09 s.

**Cause:** The row count alone selected the pool of a build.

**Fix:** A body of up to 512 KiB, and a patch of up to 2 MiB, build on the threads for small writes.

**Cost:** Those threads run longer functions.

**Tests:** `small_writes_of_many_rows_do_not_wait_for_the_bulk_pool`.
