# A slow scratch disk failed a large upsert

- **Found by** the independent test of the fixes of memory. [Building large upserts through scratch files](exceptions-to-the-memory-bound.md) caused it.
- **Symptom.** On a cache disk that wrote about 4 MB/s, an upsert of 180 MB got a 503 after 40 s, and bulk writes of another namespace got 429s. It took 2 s before.
- **Cause.** Only an operation that blocked for 10 s made the write use memory. Staging holds the whole budget of parsed bodies.
- **Fix.** Staging that takes over 6 s starts again in memory. That missed a disk that slows down later, which still gave a 503.
  So a write's build also starts again if the disk is busy in six samples, a second apart, and transfers fewer bytes than the write has staged.
- **Rejected.** A timeout of the whole build would also restart builds that are slow for lack of CPU time.
- **Cost.** Such a write exceeds the memory bound, as one without a scratch disk does.
- **What remains.** The first write that finds a hanging disk holds the budget for 10 s, which gave another bulk write a 429.
- **Tests.** `large_upsert_survives_scratch_fault.py --slow`, also with `--late`; `only_a_busy_disk_with_a_low_throughput_fails`.
