# A list of over 4.19M elements parsed only as the first value of its body

- **Found by** the independent test of the fixes of memory, when [a condition](import-of-invalid-long-row-erases-stored-row.md) preceded such a list.
- **Symptom.** `import` restored a row with 4.4M booleans in `a`, but got a 413 with the name `z`, which follows `id`.
- **Cause.** The parser counted the doubled capacity of the list, which is exactly the limit of 256 MiB.
- **Fix.** A list grows by at most the rest of the limit.
- **Test.** `row_with_more_elements_than_one_write_is_restored`, whose lists now follow a condition.
