# Which store a backup belongs to

## Problem

A backup named its source by a random id in the primary store. A copy of the bucket has that id too, so a staging cluster overwrote and purged
production's backup. `verify` and purges did not compare the ids at all. And a store that lost the bucket with that id was locked out of its own backup.

## Options

Only the last one was built.

| Proof of being the source | Why not |
|---|---|
| Bucket names | A staging server usually has the same names |
| Bucket names and endpoints | Nodes may use different endpoints, and a new proxy would stop the backup |
| A token that both stores advance in each round | The copy of a stopped cluster wins if it starts first, and a rollback of the bucket stops the backup |
| A challenge that an attached node confirms | After a restart of all nodes behind a new endpoint, none is attached |
| **The location, with evidence for another endpoint** | One GET for each round |

## The rule

The backup records its source in `store/backup-location`. The store must have the recorded id, or the recorded `store/identity`, which every bucket repeats.

- With the same buckets and endpoints, it is the source.
- With other bucket names, it is a copy.
- With another endpoint, it is the source only if its `store/backup-source` has the recorded time of modification, which an S3 client cannot give to a copy,
  and its clock object is as new as the backup's latest watermark. Only attached nodes write that object. Neither test needs a correct clock.

A backup of 0.4.0 has no such record. The first upgraded node writes it if its `store/backup-source` is older than the backup, or if the backup's latest round
lies between that object and the clock object, as in a store that was moved. So a new copy that tries out the upgrade does not take the backup.
The independent test of the fixes passed that test with a copy whose own backup had renewed the clock, so a store with the activity object of another backup is refused too.

A store that has moved takes over its backup with `coldtier backup --adopt`. The former cluster loses it in its next round.

## Limits

A copy of a server's disks has the same names and times. If its cluster starts before the original has run another round, or reaches it under the same
endpoint, such as `localhost`, nothing tells it from the original. A copy that has run with any backup under 0.4.0 counts as a moved store.

## Purges

Each round writes an empty object that is named by the backup's buckets. A purge fails while another backup's object is younger than ten minutes, unless the own
backup's reported time has passed it. The age comes from the store's clock, since a node whose clock led by ten minutes took every backup for abandoned.
