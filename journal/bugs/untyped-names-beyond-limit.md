# Untyped attributes beyond 1,024 were forgotten

- **Found by** the review of inferred types.
- **Symptom.** A write of `null` to a further attribute succeeded, and a filter on it was a 400.
- **Cause.** The head records at most 1,024 such names.
- **Fix.** It then records the name `*`, after which every unknown name is missing in all rows. A restore keeps that name like any other.
- **Cost.** In such a namespace, a misspelled attribute is no longer a 400 in a query. [In a write it still is](write-filter-on-unrecorded-name.md).
- **Test.** `any_number_of_attributes_may_lack_a_type`.
