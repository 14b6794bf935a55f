# Restored namespace retains itself

- **Found by** the independent test of storage and the data lifecycle.
- **Symptom.** The purge of a restored namespace names that namespace as a retaining branch.
- **Cause,** from the code. `select_orphans` does not count a shared segment of the namespace's own name as live.
- **Fix.** Open.
- **Test.** `tests/faults/restored_namespace_retains_itself.py`, an expected failure.
