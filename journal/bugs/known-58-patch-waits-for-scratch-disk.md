# A slow or hanging scratch disk failed ordinary patches

- **Found by** the independent test of the fixes of disks and swaps. [The first attempt](slow-scratch-disk-fails-patches.md) failed.
- **Symptom.** A patch of 1 to 8 MiB of rows, or a partial one, got a 503 after 9.5 s.
- **Cause.** The timeout of a scratch file was 10 s, which exceeds the deadline of such a patch.
- **Fix.** A patch waits for its scratch files for a fifth of its remaining time in all, and then starts again in memory. One operation always has 1 s.
  Without scratch files, a partial patch stops at the size of a merge in memory.
- **Cost.** A write that blocks for 2 s marks the disk as stalled until it returns, so a merge may also use memory meanwhile.
- **Tests.** `patch_survives_hanging_scratch_disk.py`, also with `--partial`; `writes_fail_once_they_have_used_up_the_budget`.
