# An imported DATE missed `Eq`, and `delete_by_filter` deleted a day too many

- **Found by** the replay of public bug reports of similar systems.
- **Symptom.** `Gt "2026-06-30"` deleted the row of that day.
- **Cause.** A date was printed as a timestamp, `2026-06-30T00:00:00.000Z`, which compares above the date.
- **Fix.** It is `2026-06-30`, which a declared `datetime` accepts too.
- **Cost.** Namespaces that 0.4.0 imported keep the longer strings until the file is imported again.
- **Test.** `test_logical_type_equals_pyarrow_at_every_nesting`.
