# A slow condition on few rows refused all writes

**Found by:** The independent review of the fixes of writes.

**Symptom:** Conditions with 500 token operators on 100 rows of 15 KB, in four namespaces, made other writes a 429 for 10 s.

**Cause:** A condition was estimated like a filter on an index, so it held the threads for small writes.

**Fix:** The estimate counts the bytes of the documents.

**Cost:** More conditions run at low priority. The estimate uses the mean row size of each segment, so it misses a few very large rows
among many small ones.

**Tests:** `slow_conditions_on_few_large_rows_leave_threads_for_other_writes`.
