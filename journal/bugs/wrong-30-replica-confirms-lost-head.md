# A replica answered from a head that the store had lost (wrong-30)

**Found by** the independent test of caches and tenants.

**Symptom.** After a rollback and `restore --from-backup`, strong queries on a replica missed acknowledged writes, or returned a purged namespace.

**Cause.** "No update" meant that the owner's sequence was not above the replica's, and a forwarded read carried only a sequence. A rollback repeats sequences.

**Fix.**

- A `HeadId` is a sequence and the id of its swap. A head check and a forwarded read confirm only that head or a known successor. Otherwise the replica reads the
  store, and accepts a lower sequence. This needs no remedy by the operator. The head check needs format version 5, since 0.4.0 does not know the reply.
- `supersede_copy` raises the sequence and the version by 2^32. So after a remedy every cached head is older, and no version of a lost commit repeats, also
  if the backup lacked it. A swap with an unknown outcome is therefore fenced by any successor of its base, not by its own sequence.
- `backup --overwrite` also works on an owner that has the lost head in memory. That was a 500.

**Rejected.** Dropping the cached head on a mismatch: a read that shares a storage request takes the cached head afterwards, and would have answered 404.
Starting each run at the wall clock: the swap ids need consecutive sequences, and a wrong clock would bring the bug back.

**Cost.** During a rolling upgrade, a replica of one release checks the head for each read that an owner of the other forwards.

**Tests.** `replica_follows_the_owner_at_a_lower_equal_or_higher_sequence`, `lost_head_does_not_answer_a_read_that_the_owner_has_confirmed`,
`overwrite_accepts_a_rollback_that_the_owner_has_noticed`.
