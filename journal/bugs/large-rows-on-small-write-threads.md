# Batches of few large rows refused small writes

**Found by:** The independent review of the fixes of writes.

**Symptom:** Beside eight clients that loaded 100 files of 40 KB at a time, up to 18 of 20 one-row writes got a 429.

**Cause:** Up to 128 rows built on the threads for small writes, whatever their size.

**Fix:** The size of the body alone selects the pool, as it does for parsing.

**Cost:** The build of a body above 512 KiB waits behind bulk writes, also with few rows.

**Tests:** `large_bodies_of_few_rows_use_no_thread_of_small_writes`.
