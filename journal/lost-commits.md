# The backup continues after the store has lost commits

## Problem

A head that does not [descend from its copy](backup-ancestry.md) never replaced it. Until an operator decided, that namespace's later writes had no backup, the reported
time stopped for all namespaces, its purges failed, and the copy outlasted the erasure deadline. An intact namespace reached the same state after 1,024 loads
while the backup lagged, or after 17 on a node without the option.

## Options

Only the last one was built.

| Where both histories are | Why not |
|---|---|
| The later writes under a second key in the backup | A promotion must merge the two heads of each such namespace, and collection must know both |
| The old copy as a restore point that only the backup's head has | Each copy must merge two tables whose versions collide, and purges and expiry need a second implementation |
| **The old copy as a restore point of the primary's head** | Its objects are copied back once, and then to the backup again under their new names |

With the last one, everything after one commit is ordinary: collection, purges, expiry, the copy and a promotion. That commit also starts the search for the lost commits' branches
before the store collects their segments. It needs format version 5, so the backup still stops during a rolling upgrade.

## Rules

- A head without a commit of its own leaves the copy as it is. So a promotion serves the newer rows, and the right version of the head can still be put back.
  The import happens with the next commit, with a purge, or once the copy has rows that are due for erasure.
- The restore point has the reason `lost_commits`. It lasts as long as the erasure deadline permits, 18.75 days by default, since it may have rows that were deleted after the loss.
- If the loss is proven, the head names that point. The backup reports it, `verify` calls the head outdated, and a plain restore from the backup selects it, as before.
  A head that has only dropped the proof of its descent gets the point and a line in the log.
- A purge keeps that point and reports it as retained, unless the namespace was deleted after the loss. The first design let every purge remove it, like any restore point.
  An independent test then showed a routine erasure job destroying the only copy of rows that nobody had deleted.
- A rollback can itself leave a tombstone. So each deletion [records itself](bugs/purge-takes-tombstone-for-deletion.md) in the ancestry. The deletion of such a tombstone,
  or of a namespace that the store has lost entirely, succeeds and gives that proof. So each deletion of an absent namespace costs a GET in the backup.

## What still needs an operator

A namespace whose head is corrupt or missing takes no writes, and its copy stays until it is restored or deleted. So does one whose live segment is lost before its first copy.
Each is reported, and [no longer stops the reported time](bugs/damaged-namespace-stops-reported-time.md). That entry also has the cases that still do.
