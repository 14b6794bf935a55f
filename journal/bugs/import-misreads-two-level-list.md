# `import` refused two-level Parquet lists

- **Found by** the independent test of clients and connectors.
- **Symptom.** Each list was read as `[[...]]`, and the error blamed the data.
- **Cause.** The library's row reader repeats the element once for the LIST group and once for its own repetition.
- **Fix.** `import` [assembles rows itself](../parquet-record-assembly.md), by the rules of the specification.
- **Test.** `test_legacy_list_equals_pyarrow`.
