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
