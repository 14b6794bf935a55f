# An abandoned write undid one that extended the schema

- **Found by** the independent review of the [order of writes](loss-8-abandoned-write.md).
- **Symptom.** A slow write whose close was lost deleted a newer row, if its filter named an attribute that had only nulls before. A slow first
  write of a namespace reverted the index settings of a newer one.
- **Cause.** Neither pair overlapped under the schema of its first binding. So the newer write did not wait, and the older one was then bound again.
- **Fix.** A filter that is bound as constant false may match any row. First writes overlap if they declare one attribute differently.
- **Rejected.** Ordering all first writes with declarations would make the first file saves wait for the first bulk upload.
- **Cost.** Those writes wait for each other.
- **Tests.** `filter_on_an_untyped_attribute_overlaps_the_write_that_types_it`, `first_writes_overlap_only_if_their_declarations_differ`.
