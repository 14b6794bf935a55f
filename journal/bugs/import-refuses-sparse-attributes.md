# `import` refused an export with many sparse attributes

- **Found by** the independent test of the operator's tools and storage.
- **Symptom.** The import of 700,000 short rows, each with one of 1,000 full-text attributes, stopped at its first batch.
- **Cause.** The limit of a write's columns is a 400, and `import` split a batch only after a 413.
- **Fix.** It also splits after that message. The node and the command share its last words as a constant.
- **Test.** `batch_is_split_after_a_400_only_if_its_columns_are_too_large`. The whole case takes minutes on a debug build, so CI does not run it.
