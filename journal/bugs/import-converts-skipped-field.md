# `import` failed on a Parquet field that it was told to skip

**Found by** the second independent test of the operator's tools.

**Symptom.** `--skip-column metadata.raw` failed on a NaN in that field.

**Cause.** Only top-level columns were skipped before the conversion to JSON.

**Fix.** The conversion knows each field's path, and leaves skipped ones out.

**Test.** `test_skipped_parquet_field_is_not_converted`.
