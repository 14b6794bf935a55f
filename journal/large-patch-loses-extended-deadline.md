# Large patch loses extended deadline

- **Found by** the independent test of request histories.
- **Symptom.** A patch that takes over 10 s gets a 503 if another write adds an attribute meanwhile.
- **Cause,** from the code. `commit_with_backpressure` extends the deadline only in a clone of the options.
- **Fix.** Open. `experiments/unverified-fixes/write-path.patch` has a draft.
- **Test.** `tests/faults/large_patch_loses_extended_deadline.py`, an expected failure.
