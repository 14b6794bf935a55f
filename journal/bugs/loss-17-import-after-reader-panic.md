# An import succeeded after its reader had panicked

**Found by** the independent test of the operator's tools.

**Symptom.** A Parquet file with an INTERVAL value after row 100 gave "Imported 0 rows" and status 0.

**Cause.** Nothing joined the reader thread, and its closed channel looked like the end of the file.

**Fix.** The import joins the thread. A panic of the Parquet library is an error that names the row, and so is an end before
the footer's row count. An INTERVAL column is refused by name before the first write.

**Rejected.** Converting the interval: the library's record reader panics before it returns the bytes, and months have no
fixed length.

**Test.** `import_refuses_an_interval_column`.
