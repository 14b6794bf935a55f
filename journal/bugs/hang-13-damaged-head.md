# A namespace with a damaged head could not be restored

**Found by.** The independent test of writes, branches and collection.

**Symptom.** The deletion and the copy both got a 500.

**Cause.** Every mutation first decoded the head.

**Fix.** A deletion replaces a missing head, or one with a wrong checksum, under its ETag. Two reads of other ranges must give the same
bytes, because a faulty link can damage equal responses equally. The counters come from the clock in microseconds, and exceed the listed
incarnations if the clock is behind. The listed objects become garbage.

**Cost.** None for intact namespaces.

**Tests.** `namespace_with_a_damaged_or_missing_head_is_deleted_and_restored`,
`deletion_keeps_a_head_that_is_damaged_in_transit_or_has_a_newer_format`.

## Three faults of that deletion

**Found by.** The independent test of the storage fixes, and a review of its one unexplained `sequence fell`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The keyed repeat got a 404 | The receipt was stored by a second swap | The replacement has the receipt, and an unknown outcome is resolved by a read | `keyed_deletion_of_a_damaged_head_survives_an_unknown_outcome` |
| The counters fell at a third replacement | The second had put them ahead of the clock, and a tombstone has no marker | They also exceed the cached head and the [head record](loss-22-missing-head.md) | `each_replacement_of_a_head_has_higher_counters` |
| A 500 after an earlier head was put back | Its checksum was valid | A head that precedes the cached one is replaced too | `deletion_replaces_a_head_that_precedes_the_cached_one` |
