# `import --schema` discarded the schema of a Parquet export

**Found by** the independent test of the operator's tools.

**Symptom.** Declaring one attribute changed the metric and the types of all others, with status 0.

**Cause.** The option replaced the file's schema.

**Fix.** They are merged, setting by setting. Merging by attribute would still lose the metric of a vector column whose type
is declared.

**Test.** `declared_schema_changes_only_its_own_settings`.
