# A deletion let a restore bypass a revoked key, and revert a rotation (security-10)

**Found by** the independent tests of the life cycle and of public bug reports. The second test of the operator's tools found it in `restore --from-backup --into`.

**Cause.** Only the key of a live head governed the earlier snapshots. A tombstone has no key.

**Fix.** The restore point of a deletion has the last key. An encrypted snapshot now needs the key of the deletion that ended its incarnation, and that of the latest
deletion. A restore continues under the latest of them. One function selects a snapshot for queries, branches and both restores. A restore from the backup also needs the copy's current key.

**Rejected.** A key in the tombstone would not protect existing data, and would end with a re-creation.

**Cost.** Up to two more reads for such a snapshot.

**Tests.** `last_key_governs_the_snapshots_of_a_deleted_namespace`, `current_key_governs_the_snapshots_in_the_backup`.
