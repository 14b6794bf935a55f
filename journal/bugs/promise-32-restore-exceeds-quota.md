# A restore exceeded the storage quota (promise-32)

**Found by** the independent tests of queries and of the clients.

**Cause.** A restore was charged 0 bytes, one from the backup was not checked, and a branch with `as_of` was charged the current size of its source.

**Fix.** Each is charged the size of the selected snapshot, less that of the rows which it replaces. One that adds nothing succeeds above the quota too. A repair of damage is not charged.

**Cost.** For a key with a quota, one more read of the snapshot's record.

**Tests.** `restore_is_charged_the_bytes_that_it_adds`, `restore_exceeds_storage_quota.py`.
