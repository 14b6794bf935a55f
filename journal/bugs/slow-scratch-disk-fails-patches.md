# A slow or hanging scratch disk fails ordinary patches

- **Found by** the independent test of the fixes of disks and swaps. [The fix of the patches' memory](crash-6-patch-memory.md) caused it.
- **Symptom.** Patches of 1 to 8 MiB of rows, and partial ones, got a 503 after 9.5 s. 0.2.0 took 0.3 s.
- **Cause.** They used scratch files from 1 MiB on, and their deadline precedes every fallback to memory.
- **Failed attempt.** b6d13d2 kept the first 8 MiB of a patch in memory, which fixed the small cases. Its independent test found two regressions without any fault, so it was undone.
  150 patches of skewed rows took 1,150 MiB instead of 330 to 580, since their reservations come from the mean row. With 1,000 attributes, the check of each row made a patch six times slower.
- **Not tried.** Limiting the rows in memory to the reserved bytes.
- **Test.** The expected failure `patch_survives_hanging_scratch_disk.py`, also with `--partial`.
