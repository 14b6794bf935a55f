# Partial patch repeats never end

- **Found by** the independent test of request histories.
- **Symptom.** `rows_remaining` stays true if over 50,000 rows still match after a partial patch.
- **Cause,** from the code. `limit_rows` counts unchanged rows.
- **Fix.** Open.
- **Test.** `tests/faults/partial_patch_repeats_never_end.py`, an expected failure.
