# `import` refused, dropped or converted `[]` among scalars

- **Found by** the independent test of the fixes to `import`.
- **Symptom.** A column with `[]` and then a scalar was a 400 in one batch. In two, the `[]` became the text `"[]"` or vanished.
- **Cause.** The patch that [restores `[]`](promise-7-import-refuses-valid-rows.md) chose its value by the column's type alone.
- **Fix.** Only a column of object lists gets the text. Any other gets `[]`, which the node refuses for a scalar.
- **Test.** `import_refuses_an_empty_list_among_scalars_at_any_batch_size`.
