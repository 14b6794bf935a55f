# The recovery of a rolled-back source deleted the last copy of its branch

**Found by** writing the counterpart of two deleted tests, which rolled back the record of a branch.

The store rolls a source's head back to before a branch. The source is then deleted or compacted, and collection deletes the shared segment, since it has no checkpoint.
The backup keeps its copy while the source diverges, so the branch is still recoverable. But the deletion stayed in the backup's queue. It ran as soon as an operator
restored, overwrote or purged the source, and **the branch lost its rows in both stores**.

| Option | Verdict |
|---|---|
| Drop the queued deletions at the recovery | The owner of another branch also queues them, and defers them until the watermark moves, which is after the recovery |
| Drop a deletion while the scan for lost checkpoints runs | The scan can end before the deletion's next attempt |
| Store the sequence of the last recovery in the head | Sound, and a further field |
| **The recovery adds 2^32 to the upload generation, and a deletion carries the generation that decided it** | Chosen: as sound, with no new field |

The sweep or the purge decides again, with the recovered checkpoints. `copy_of_a_branch_outlasts_the_recovery_of_its_rolled_back_source` fails without the check.

## What remains

The primary store still loses the segment, until `coldtier verify --repair` or a restore of the branch. Without a backup, nothing shows such a rollback, and the rows are lost.
The [holder list](../holder-list.md) has since fixed that.

A copy with lost commits still outlasts the erasure deadline until an operator decides. Discarding it once the namespace has been a tombstone for half of the deadline was considered,
and not built: a rollback *to* an old tombstone looks the same, and would then lose rows that nobody deleted.
