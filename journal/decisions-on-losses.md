# Lost commits end only by a decision that names them

## Problem

Four independent tests in a row found a new case in which [lost commits](lost-commits.md) were erased, or restored in the place of later ones. Each action had
taken "the lost copy" from the head or from the copy, without asking whether that was the loss which the operator had seen.

## The rule

A *loss* is a copied snapshot that the head does not descend from. The latest is *pending* while only the diverged copy has it, and the others are `lost_commits` restore points.
An action names one loss at most, or a deletion all that it follows. Any other loss is carried into the next head, from either store, also without a retention of restore points.

| Head | Backup | Repair | Restore, also `--into` | Overwrite | Purge | Deletion |
|---|---|---|---|---|---|---|
| Descends from the copy, no loss | Copies | Of a damaged object: the copy's newest rows | The copy's newest rows | Nothing | Erases restore points | Reaches the copy |
| Descends, with losses | Copies, and reports the latest | Of a damaged object: the newest rows. Else the latest loss, unless a restore, overwrite or deletion has followed it | The latest loss | Discards the latest | Keeps all | Names all |
| Rolled back, to rows or to a tombstone | Keeps the copy, and imports it after a commit | The copy's newest rows, or its deletion | The same | Discards the copy, after an import of its earlier losses | Imports the copy, and keeps all | Names the copy and all others |
| Corrupt or missing | Keeps the copy, and names the namespace | The copy's newest rows, and its losses stay | The same | Fails | Fails | Names the copy |
| Deleted after the losses | As above | As above | As above | As above | Erases all | Repeats, if a loss is not named yet |

A restart changes no cell: the new owner [finds each of these heads](bugs/new-owner-omits-missing-head.md). A promotion, and a restore by another cluster, give the copy's newest rows.
A restore of a version decides only the loss with that version. A lost deletion has no rows, so any restore or overwrite ends its report.

## Which commits a deletion follows

A deletion that the copy lacks can be older or newer than the copy's commits, and both orders give the same two ancestries.

| Option | Why not |
|---|---|
| A deletion that the copy lacks is newer | The earlier rule. A rollback to an uncopied deletion disproves it |
| The same, unless the copy descends from a repair | Two rollbacks give the same state without a repair |
| The time of the deletion | The backup [trusts no clock](backup-clock.md) |
| The owner remembers its deletion until the import | A failover forgets it, and format version 4 has no import |
| **The deletion reads the copy, and records the hash of its last commit** | A GET in the backup before each deletion's swap |

If the backup does not answer within 2 s, the deletion names nothing. A purge then keeps and reports the lost commits, until the deletion is repeated.

## The test

`backup/loss_sequences.rs` runs each fault and action after six histories, and random sequences of 14 kinds of step (`COLDTIER_LOSS_SEEDS=0..1000`). A model has the tree of heads.
It asserts that a repair gives the copy's rows, that a second repair does nothing, that the status names a damaged namespace with an uncopied write,
that a purge and a promotion keep each undecided loss, and that a purge after a deletion retains nothing. Its first six tests failed on the earlier code.
Seeds 0 to 999 pass. It had first found two cases in which the new code retained too much: a repeated deletion before a node's first round, and a missing tombstone whose deletion had followed a loss.
