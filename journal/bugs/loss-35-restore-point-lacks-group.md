# The undo of a deletion lacked the writes of its group commit (loss-35)

**Found by** the independent test of the life cycle.

**Cause.** A restore point has the base of the group. A write before the deletion in the same group was in no snapshot. So it was for every destructive write.

**Fix.** A destructive write that follows a client's write starts the next group. That is known only after its application, so the group is applied once more.

**Failed first.** That took a backlog of alternating writes and deletions from three round trips a pair to four, and
`backlog_of_deletions_and_recreations_is_refused_before_its_deadline` accepted 49 requests instead of 50. The deferred write's record is now stored during the swap before it.

**Rejected.** Several versions in one swap would save a round trip, but the order of writes assumes one.

**Test.** `restore_point_has_the_writes_that_were_queued_before_a_destructive_one`.
