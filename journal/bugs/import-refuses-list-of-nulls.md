# `import` refused `[null]` among lists of objects

- **Found by** the independent test of the operator's procedures, with random nested Parquet files.
- **Symptom.** `[{"x": 1}, null]` became JSON text, but `[null]` in the same column stopped the import.
- **Cause.** A list without an object does not reveal its column's kind, and only `[]` took that from the other rows.
- **Fix.** A list of nulls does so too.
- **Second fix.** The independent test of the first one found 109 of 450 random imports refused, for such a list in a batch before the column's first object.
  It is now written as a missing value, and patched after that object's batch.
- **Cost.** If the column has no type yet and no object follows, the error comes at the end of the import. The lists stay in memory until their patch.
- **Test.** `a_list_of_nulls_is_text_in_a_column_of_object_lists` and `imported_lists_of_nulls_do_not_depend_on_the_batch_size`.
