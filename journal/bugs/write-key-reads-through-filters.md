# A key with only `write` read values through its filters

**Found by** an independent test of API keys. Twenty patches by filter read a salary, and left its row as it was.

**Cause.** The counts, the billed bytes and the affected ids depend on the rows that match.

**Fix.** Without `read`, a write with a filter or a condition applies as before, but counts only its unconditional upserts, and has `row_counts_omitted`. With `return_affected_ids` it is a 403.

SQL requires the privilege to read for any `WHERE`, which is the only complete rule. It was rejected: an indexer with only `write` deletes a file's rows by filter in each save, so the upgrade would stop it, or give it all rows.

**Cost.** Such a key cannot tell whether its condition has held.

**Tests.** `response_to_a_key_without_read_does_not_depend_on_its_filters`, `write_key_reads_rows_through_filter.py`.

**Remains.** A filter's effects are observable. A later patch by id shows whether it has deleted a row, which reads one value at the price of that row, and has an expected failure.
`rows_remaining`, the limit of matches and the latency show that very many rows match.

## An incomplete listing omits a namespace

No fix was found for this other line of the known issues. A listing is the only way to learn a name that no node has cached, and a store that omits a key from it can omit that key's second copy too.
An index that GETs read would be sound, but needs a swap of a shared object in each creation and deletion, and its first contents would come from listings. `incomplete_listing_hides_objects.py` stays an expected failure.
