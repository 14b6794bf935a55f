# A patch of 1,000 rows waited for large patches

**Found by:** The independent review of the fixes of writes.

**Symptom:** Beside two large patches, a patch or a conditional delete of 1,000 rows took over 5 s instead of 0.3 s.

**Cause:** Above 2.7 MB of rows a write used the new budget of large writes, which two patches fill. A condition reserved memory for a
build that it does not have.

**Fix:** Writes that need up to 40 MiB have their own budget, and only a write with patches reserves memory for a build. A higher limit for
small writes was rejected, since one-row patches would then wait.

**Cost:** Up to 96 MiB more, which the caches yield. A patch of over about 13 MiB of rows still waits for larger ones.

**Tests:** `medium_patch_does_not_wait_for_the_memory_of_large_ones`.
