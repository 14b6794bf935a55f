# A delete by an unknown attribute removed every row

- **Found by** the independent test of answers and clients.
- **Symptom.** Beyond 1,024 untyped names, `delete_by_filter` with `NotEq` on a dropped or misspelled attribute deleted every row, instead of being a 400.
- **Cause.** [The name `*`](untyped-names-beyond-limit.md) made every unknown name untyped, also in writes.
- **Fix.** The filters and conditions of a write accept only recorded names.
- **Cost.** They also refuse an untyped name beyond the first 1,024, until it has a type. The head cannot tell it from a misspelled one.
- **Test.** `a_write_refuses_unknown_attributes_beyond_the_limit_of_untyped_names`.
