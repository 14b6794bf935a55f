# A row with over 8.5M array elements failed an export

- **Found by** the independent test of the operator's tools. [The limit on structure](crash-8-result-overhead.md) caused it.
- **Symptom.** Nine patches each added an array of 1M strings to one row. `export` then exited with 1 and named the limit of a result. 0.2.0 exports that row, but cannot import it.
- **Cause.** A row was packed only after all of it was decoded, at 32 bytes for each element.
- **Fixes.**
  - An array that would make a result large goes from its stored row to the packed form and then to JSON, one element at a time.
  - The packed arrays of one row may exceed the limit on structure, so no stored row is refused.
  - After a 413 for a single row, `import` upserts it without its long lists and strings, and adds those with patches.
- **Rejected.** Exempting one decoded row would let a query allocate gigabytes. Refusing the patch would lower a limit.
- **Cost.** Packed arrays come last in their JSON object. The import of such a row is not atomic, and an error says so.
- **Tests.** `row_with_more_elements_than_one_write_is_restored`, which replaces the script, and `long_arrays_are_returned_without_being_decoded`.
