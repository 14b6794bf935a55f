# An abandoned write recreated a deleted namespace

- **Found by** a review of the [order of writes](loss-8-abandoned-write.md), and by 2 of 3,000 seeds of the simulation.
- **Symptom.** After a deletion and a move, an older upsert committed on the new owner.
- **Cause.** A tombstone of format version 1 or 2 has no time of its last write, which counted as infinitely old.
- **Fix.** The time comes from the deletion's receipt. Without one, the deletion counts as 10 s old, the shortest life of a receipt.
- **Cost.** None beyond the 429 of the overtaken write.
- **Tests.** `write_that_waits_in_a_forwarder_does_not_recreate_a_namespace_after_a_failover`.
