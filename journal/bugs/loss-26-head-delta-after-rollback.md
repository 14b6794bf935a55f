# A deploy or a branch after a rollback stored a wrong head (loss-26)

**Found by** the independent test of caches and tenants.

**Symptom.** The store rolled a head back, and the operator ran `backup --overwrite`. A node that still had the lost head then became the owner,
or made a branch. Rows vanished, and deleted ones returned.

**Cause.** A head delta identified a segment's deletions by their number, and its receiver only added deletions. After a rollback, one segment id has
two histories of deletions.

**Fix.** The delta compares a digest of the bitmap, and replaces the receiver's bitmap. The digest takes the place of the count in the message, so a node of 0.4.0
sees a difference and sends or gets the bitmap. It holds without any remedy, and changes no stored byte.

**Cost.** Each head check hashes the deletion bitmaps of the namespace. That was not timed.

**Wrong guess.** A running merge should also be stale if a row that it omitted is live again. But the input of a partial merge marks live rows as deleted, so
that check failed `oversized_segment_is_split_and_keeps_concurrent_deletions`, and was removed. The case needs a merge that outlasts two moves and a rollback.

**Tests.** `branch_has_the_deletions_of_its_source`, `replica_follows_the_owner_at_a_lower_equal_or_higher_sequence`.
