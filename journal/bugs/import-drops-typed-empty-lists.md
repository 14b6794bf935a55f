# A Parquet column of only `[]` was imported as missing values

- **Found by** the independent test of clients and connectors.
- **Cause.** Types came only from values, and a node stores `[]` only once its attribute has a type.
- **Fix.** The file's schema supplies the type. A column whose name suggests vectors stays untyped, since `[]float` would keep a later file's vectors out of the index.
- **Test.** `test_column_of_empty_lists_has_the_type_of_the_file`.
