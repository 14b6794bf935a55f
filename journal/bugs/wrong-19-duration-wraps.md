# `import` wrapped a duration at 24 hours

**Found by** the independent test of the operator's tools.

**Symptom.** A pandas duration of 2 days and 5 s, which fastparquet stores as a time, became `00:00:05`.

**Cause.** The value was added to midnight.

**Fix.** The hours are not limited, and a negative value keeps its sign: `48:00:05`.

**Test.** `test_parquet_duration_keeps_its_days_and_sign`.
