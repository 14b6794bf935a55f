# A key with only `write` read values through its errors

**Found by** the independent test of answers, after the [first fix](write-key-reads-through-filters.md). The count in the 400 of an oversized `patch_by_filter` gave a salary by bisection, and two other errors quoted a stored id or value.

**Cause.** The messages help a client to find the offending row, whatever its permissions.

**Fix.** A refusal that depends on stored rows is an error of its own kind, with a second message that omits their ids, values, sizes and number. One place chooses between both, for every route. It also covers a patch that makes a row too large.

**Tests.** `errors_quote_stored_rows_only_to_a_key_with_read`, `write_key_reads_rows_through_errors.py`.

**Remains.** Whether a write is refused still depends on its filter. With exactly the limit of other matches, that reveals one bit without a change, and a restore undoes the deletion of the first entry's method.
Requiring `read` for a restore or for `patch_by_filter` would only move the leak: a conditional patch can store an integer that a later widening refuses. The only complete rule is `read` for every filter and condition, which would stop an indexer that has only `write`.
