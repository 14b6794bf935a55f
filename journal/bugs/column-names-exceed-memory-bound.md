# Column names exceeded the memory bound

- **Found by** the review of filters, tokenizers and query memory.
- **Symptom:** one `upsert_columns` of 12 MB, with 1,000 names of 128 bytes and 4,000 rows, takes 1,046 MiB.
- **Cause:** `transpose_columns` copies each name for each row, and no budget counts the copies.
- **Fix:** the rows share each name.
- **Cost:** one more allocation for each value of `upsert_rows`.
- **Test:** `rows_share_the_name_of_their_column`.
