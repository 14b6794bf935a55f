# `import` truncated timestamps, merged their rows, and reported all of them

- **Found by** the replay of public bug reports of similar systems.
- **Symptom.** Four events 200 µs apart, with their time as `--id-column`, became one row, and the command printed "Imported 4 rows".
- **Cause.** Every timestamp was divided to milliseconds, an INT96 already by the library. The report counted the rows of the file, not the ids.
- **Fix.** A timestamp has the 3, 6 or 9 digits of its column's unit, and `Z` only if the column has a zone. An INT96 has no such flag, and keeps `Z`. The report counts distinct ids, and says how many rows a later one replaced.
- **Rejected.** Printing only the significant digits would keep the earlier strings of whole milliseconds, but `.678Z` sorts after `.678001Z`.
- **Cost.** The strings differ from those of 0.4.0, so a file with such ids adds rows beside an earlier import of it. The client keeps 8 bytes for each written row.
- **Test.** `test_logical_type_equals_pyarrow_at_every_nesting`, `test_int96_keeps_its_nanoseconds`, `test_repeated_ids_are_counted_once`. `test_parquet_logical_types_are_kept` had asserted the truncation.
