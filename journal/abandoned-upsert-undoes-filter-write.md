# Abandoned upsert undoes filter write

- **Found by** the independent test of request histories.
- **Symptom.** If its upload is slow and its close is lost, an abandoned upsert can undo a newer patch or deletion by filter.
- **Cause,** from the code. `overlaps_footprint` does not compare a filter's matches with the ids of an earlier plain upsert.
- **Fix.** Open. `experiments/unverified-fixes/write-path.patch` has a draft.
- **Test.** `tests/faults/abandoned_upsert_undoes_filter_write.py`, an expected failure.
