# An interrupted import leaves a part of a row that exceeds one write

- **Found by** the independent test of the fixes of memory. It is open.
- **Symptom.** The import fails with an error that names the row, which then has neither its old nor its new long values. The file has them, and another import restores them.
- **Cause.** Such a row takes [an upsert and patches](row-of-many-elements-fails-export.md), and the API has no transaction of several writes.
- **Tried.** [Validating the patches first](import-of-invalid-long-row-erases-stored-row.md) covers bad input, but no interruption.
- **Rejected.** Patches alone leave a mixture of two rows, and cannot set a vector. Refusing the row, as 0.2.0 did, makes its export unrestorable. One larger write exceeds the memory bound.
- **Test.** The expected failure `interrupted_import_leaves_partial_row.py`.
