# A damaged export was restored with wrong rows

**Found by** the independent test of the operator's tools.

**Symptom.** One inverted bit in a Parquet export gave wrong rows and status 0. A damaged `.gz` or `.zst` file failed, but at
times after it had stored wrong rows.

**Cause.** The Parquet writer stores no checksum, the reader ignored those of other writers, and a compressed file has its
checksum at the end.

**Fix.** An export has a checksum of the whole file, footer included, in its metadata. `import` verifies it, or that of a
compressed file, before the first write. It also verifies page checksums. The checksum counts only if `created_by` names
coldtier, since other programs copy the metadata of a file that they rewrite.

**Cost and limits.** Such a file is read twice. Uncompressed JSON Lines and earlier Parquet exports have no checksum.

**Test.** `damaged_export_stores_no_wrong_row` and `test_parquet_page_checksums_are_verified`.
