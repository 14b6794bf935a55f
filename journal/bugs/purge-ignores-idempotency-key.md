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
