# `import` refused a changed type or metric of a Parquet export

**Found by** the independent test of the fixes to the commands.

**Symptom.** `--schema` could no longer turn `[]float` into a vector or `string` into `bytes`, and `--distance-metric` could not change the metric. Each was a 400.

**Cause.** The merge of the schemas kept every setting of the old type, and the file's metric.

**Fix.** A changed type keeps only the settings that it can have. `--distance-metric` replaces the file's metrics, unless a column has it already.

**Test.** `test_restore_changes_types_and_the_metric`.
