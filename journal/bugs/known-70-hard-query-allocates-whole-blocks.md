# A hard query allocated the whole block of each row

**Found by** the benchmark of a monorepo.

**Symptom.** A sixtieth of the queries took 40% of the CPU time: 250 to 360 ms for each million rows.

**Cause.** A vector unlike any row has thousands of candidates. The block of each went from the disk into fresh memory and into the cache, which the governor then purged.

**Fix.** If memory is full, the thread that reads the disk keeps only the selected rows, which halves that time ([figures](../cold-bursts.md#warm)).

**Cost.** A repeated read of 128 or more scattered rows of a large segment stays on the disk while memory is full.

**Failed attempt.** Only keeping those blocks out of the cache gained nothing.

**Tests.** `extraction_reads_the_disk_only_if_memory_is_full_and_caches_nothing`, `compacted_block_has_only_the_selected_rows_unless_an_offset_is_corrupt`.

**Remains.** A warm query's cost is still linear in the rows.
