# `import` refused a Parquet file with an empty page

- **Found by** the replay of public bug reports of similar systems.
- **Symptom.** "Unexpected end of column data" for a file that PyArrow reads.
- **Cause.** The library's column reader takes a data page without values for the end of the chunk.
- **Fix.** A page reader [drops those pages](../parquet-record-assembly.md).
- **Cost.** A repeated column holds one more decompressed page.
- **Test.** `test_empty_pages_are_skipped`, which also has a row that continues after an empty page.
