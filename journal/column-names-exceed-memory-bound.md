# Column names exceed the memory bound (open)

- **Found by** the review of filters, tokenizers and query memory.
- **Symptom:** one `upsert_columns` of 12 MB, with 1,000 names of 128 bytes and 4,000 rows, takes 1,046 MiB.
- **Cause:** `transpose_columns` copies each name for each row, and no budget counts the copies.
- **Not attempted:** `UntypedRow` must share its names, which changes a type that the server and the engine use.
