# One bit in a Parquet export hid its checksum and its schema

- **Found by** the independent test of the operator's tools and the data lifecycle.
- **Symptom.** `import` exited with 0, and the namespace had another metric and no text index.
- **Cause.** A changed Thrift field id makes the parser skip the whole list of metadata, so the file looked like another program's.
- **Fix.** A file without a parsed checksum is refused if the bytes of its footer have the checksum's key and coldtier's writer name.
- **Test.** `damaged_field_header_does_not_hide_the_schema_of_a_parquet_export`.
