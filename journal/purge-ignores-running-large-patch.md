# Purge ignores running large patch

- **Found by** the independent test of storage and the data lifecycle.
- **Symptom.** A large patch that runs during a purge stores the purged rows' bytes again.
- **Cause,** from the code. The patch is built from old segments, and the purge neither waits for it nor fences it.
- **Fix.** Open. A purge could wait for running builds, and a deletion of the namespace cancel them.
- **Test.** `tests/faults/purge_ignores_running_large_patch.py`, an expected failure.
