# One damaged namespace stopped the backup's reported time

**Found by** the fix of `known-7`, which left these cases as expected failures.

**Symptom.** With a corrupt or missing head, or a lost segment that no cache has, the lag grew for the whole cluster until an operator acted.
A diverged copy with a revoked key also kept its namespace's later writes from the backup.

**Cause.** A failing task holds the watermark of its slot, also if no retry can succeed. The import of a diverged copy decrypted it.

**Fix.**

- A task that fails on damage in the store stops holding the watermark, but only once the backup's stored state names it. So whoever reads the time also reads its exceptions:
  the status, `coldtier backup`, a restore and a promotion. `coldtier backup` still fails, and `ColdtierBackupFailing` fires. The state names 16 namespaces, and further ones hold the time. At first a 17th could displace one that the time had passed, which a test found; a named one now stays.
- The task keeps retrying, so the copy resumes when the object is put back. At first the name was missing from the state for a few rounds after a failover, [which made the time false](status-omits-excluded-namespace.md).
- A snapshot with a revoked key is imported sealed. Its objects keep their names, which are in the ciphertext, and are copied back where the store lacks them.

**Rejected.** Copying a head without its lost segment would replace the only complete snapshot, from which the namespace is repaired. An automatic restore would discard later writes,
and a version of the head that can still be put back. So such a namespace itself stays unreadable and uncopied until it is repaired.

**Open.**

- A diverged copy still stops its namespace's backup if the store has also lost a rotation, and one of the two keys is revoked. The import must give the head the newer key, which needs both.
  Without that, a later restore would revert the rotation.
- Below format version 5, lost commits stop the backup. A version 4 head can hold them only as an ordinary restore point, which an owner of release 0.4.0 removes at a purge or after a day.
  That would trade a delayed backup for lost rows. A second key in the backup needs [a second implementation](../lost-commits.md#options) of purges, expiry and restores, for the duration of an upgrade.

**Tests.** `backup/damaged_namespaces.rs`, `backup_continues_past_a_diverged_copy_whose_key_is_revoked`.
