# The first pass of `import` missed invalid rows

- **Found by** the independent test of clients and connectors.
- **Symptom.** 99 rows committed before a row without vectors, an id of 65 bytes or an invalid `datetime`.
- **Cause.** Vectors were counted by column instead of by row. Ids, declared types, names and sizes were left to the node.
- **Fix.** The first pass calls the node's own coercion for each id and typed value, and checks names, sizes and the attribute count. If a value would widen an integer attribute of the namespace, a pin shows whether that type was inferred.
- **What remains.** Whether a widening would round a stored integer depends on the stored rows, so only the node can tell.
- **Test.** `test_invalid_last_row_writes_nothing`, `test_invalid_last_id_writes_nothing`, `test_only_an_inferred_integer_type_widens`.
