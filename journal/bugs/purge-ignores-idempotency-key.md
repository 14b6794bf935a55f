# The repeat of a keyed purge removed newer restore points

**Found by** the fix of abandoned purges, which left it open.

**Cause.** A purge is no write, and had no receipt.

**Fix.** The commit that removes the restore points adds a receipt with the namespace's version. A repeat removes only points below that version.
It does not replay the first response, since the first attempt may have failed after that commit: it erases again, which is harmless but ends pins.

- The key is distinct from the same key of a write. Clients could send one key with a deletion and its purge.
- A receipt on a tombstone counted as proof of a deletion after lost commits. That of a purge does not.
- The import of lost commits voids the receipt, since the first purge has not seen their restore points.

**Cost.** One swap for a keyed purge of a namespace without restore points.

**Tests.** `keyed_purge_applies_once`, `key_of_a_purge_outlasts_a_restart_and_differs_from_that_of_a_write`.

**Found on the way, and [fixed since](purge-takes-tombstone-for-deletion.md).** Below format version 5, any swap of a rolled-back tombstone counts as a new deletion, so a purge erases the lost commits in the backup.
Omitting the swap of the receipt did not help, since every purge swaps the head. Requiring a receipt, as version 5 does, would refuse the purge of a deletion whose receipt has expired; it was not tried.
`purge_takes_no_rolled_back_tombstone_for_a_new_deletion_in_format_version_4` is its expected failure.
