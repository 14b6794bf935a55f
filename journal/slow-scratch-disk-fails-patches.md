# A slow or hanging scratch disk failed ordinary patches

- **Found by** the independent test of the fixes of disks and swaps. [The fix of the patches' memory](crash-6-patch-memory.md) caused it.
- **Symptom.** Patches of 1 to 8 MiB of rows, and partial ones, got a 503 after 9.5 s. 0.2.0 took 0.3 s.
- **Cause.** They used scratch files from 1 MiB on, and their deadline precedes every fallback to memory.
- **Fix.** A patch keeps its first 8 MiB in memory, which it has reserved. So does the reduced attempt of a partial patch with its rows.
- **Rejected.** The estimated size cannot decide, since it comes from the mean row.
- **What remains.** A partial patch above 8 MiB gets a 503 until the node has detected a hanging disk. At 30 MB/s it changed 197 to 2,827 rows a request.
- **Tests.** `patch_survives_hanging_scratch_disk.py`. With `--partial` it is an expected failure.
