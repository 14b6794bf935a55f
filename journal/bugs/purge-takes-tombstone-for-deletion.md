# A purge after a rollback to a deletion erased the lost commits

**Found by** the fix of keyed purges (format version 4), a review of it (version 5), and the independent test of backups (an asynchronous copy).

**Symptom.** The store rolls a head back to a tombstone. A purge then erased the rows that only the backup had, although nobody had deleted them.

**Cause.** A purge may erase lost commits once a client has deleted their namespace. Three rules inferred that from side effects:

| Rule | Wrong for |
|---|---|
| Version 4: the tombstone has a swap that the copy lacks | The purge's own swap |
| Version 5: it has a receipt that the copy lacks | The old deletion's receipt, which a new owner keeps for 10 s |
| After the import: its version has risen | The start of an asynchronous copy, which takes a version |

**Fix.** A deletion records itself, and the three rules are gone. Its commit puts a marker before its run in the ancestry, so the ordinary test of descent tells whether the copy has that commit.
After an import it also sets a flag. The marker is an entry of the existing list, so it works in version 4, and release 0.4.0 keeps it.
A deletion by that release has no marker. The purge then keeps the lost commits, until the deletion is repeated.

**Rejected.** A version above the copy's, which needs a read of the backup in each deletion. The sequence in the head record, which the sweep also writes.

**Cost.** About 12 bytes in a head that has been deleted once.

**Tests.** `backup/rolled_back_deletions.rs`, and the random tree of commits in `ancestry.rs`.
