# `DELETE` ignored its body and parameters

- **Found by** the independent test of variants of the known bugs.
- **Symptom.** A `DELETE` with `{"deletes": [2]}` or `?id=2` deleted the whole namespace. `/query?snapshot_version=` read the current snapshot.
- **Cause.** Neither handler read that input.
- **Fix.** Both are a 400 that names the intended request. An empty object or `null` still counts as no body.
- **Not changed.** Datetime operands are rounded to milliseconds, as values are. `Gte null` matches every row, since a missing value sorts lowest.
- **Test.** `deletion_and_query_refuse_a_restriction_that_they_would_ignore`.
