# `import` refused `[null]` among lists of objects

- **Found by** the independent test of the operator's procedures, with random nested Parquet files.
- **Symptom.** `[{"x": 1}, null]` became JSON text, but `[null]` in the same column stopped the import.
- **Cause.** A list without an object does not reveal its column's kind, and only `[]` took that from the other rows.
- **Fix.** A list of nulls does so too.
- **Remains.** It is still refused in a batch before the column's first object, unless the column is declared as `string`.
- **Test.** `a_list_of_nulls_is_text_in_a_column_of_object_lists`.
