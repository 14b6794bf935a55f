# Purge ignores running large patch

- **Found by** the independent test of storage and the data lifecycle.
- **Symptom.** A large patch that runs during a purge stores the purged rows' bytes again.
- **Cause.** The patch is built from old segments, and the purge neither waits for it nor fences it.
- **Fix.** A purge first waits for the running patches that build outside their commit, and then rewrites their segments too. A deletion of the namespace cancels
  such a build. A former owner waits for its cancelled builds before it erases its cache.
- **Cost.** A purge takes longer by the rest of the patch, and is a 503 if that exceeds its timeout.
- **Test.** `running_large_patch_stores_no_purged_row`. It replaces the tester's script, which passes too.
