# A confirmed write succeeded without its affected ids

**Found by** the independent test of writes.

**Symptom.** After a failover or a timed-out poll, a compare-and-set with `return_affected_ids` got a 200 without `patched_ids`, like one that changed no row.

**Cause.** The repeat was answered from its receipt, which has only counts.

**Fix.** The ids follow from the body and the counts if, of each kind, no operation or every one by id has applied. That covers every upsert and every compare-and-set of one row.
Otherwise a keyed repeat has `affected_ids_omitted: true`, and any other gets a final `unknown_outcome` whose message states the committed version.

**Rejected, and not built.** Ids in the receipt: they would be in every swap, unencrypted, and outlast a purge. A bitmap of skipped operations needs a new record, and still misses the filters.

**Cost.** A repeat parses its body once more. A call with a filter or a partly failed condition, which asks for ids, now fails if its first response is lost with its node.

**Tests.** The first three of `cluster/operations/results.rs`.
