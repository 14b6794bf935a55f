# When a head may replace its copy in the backup

## Problem

The backup accepted any head with a higher sequence and the same *lineage*, a random id of the log. After a rollback of the store, 20 further saves
passed the copy's sequence, and a snapshot of 20 rows replaced one of 3,000. The same kind of loss had four more paths:

- A deletion or a restore cleared the lineage for good, so deleting a damaged namespace deleted its only intact copy.
- A node that had lost the slot still ran its queued deletions, if the copy's sequence was high enough. After a rollback it always is.
- If only a branch is rolled back, its source finds the shared segments unused, and the backup deleted them too.
- A restore over a head with a lower sequence treated that as damaged, and kept no restore point of the writes since the rollback.

## Options

Only the last one was built. The sizes are computed.

| Proof of descent | Why not |
|---|---|
| The 128 swap ids in the head | They last 13 s at ten saves a second, less than one large copy. Beyond that, either answer is a guess |
| A hash chain | It proves descent only with every link |
| An id for each ownership term, like a timeline of PostgreSQL | The rollback in the test happens within one term |
| The owner commits the id of each head before it is copied | A further PUT in the primary store for each copy |
| **The last commit of each *run*** | About 12 bytes for each run, and no request |

A run is a series of commits, each on the head that the previous one left in memory. The clones of a head share one atomic counter, and a commit continues the
run only by a compare-and-swap of it. So no run forks, whatever the store does, and a head descends from a copy exactly if it has the copy's run, with at least
its sequence. A unit test compares that with the true ancestors in a random tree of 300 commits. Fences change no data and are not queued for the backup, so they are in no run.

A cached namespace has one run for any number of saves. One that is evicted between writes gains a run with each. A head keeps 16 runs if its owner knows that
the backup is current, and else up to 1,024. Beyond that the backup says that commits *may* be lost and keeps its copy, and `verify --repair` restores nothing.

## What happens to the copy

Since format version 5, the copy [becomes a restore point](lost-commits.md). Release 0.4.0 decided otherwise:

Moving the copy to another name would keep the new writes backed up. But purges, the erasure deadline and the checkpoints of its sources would each need to know
that name. So the copy stays, the namespace is reported, and an operator decides. Until then its later writes have no backup, and the reported time of completeness stops before them.

Each decision is one commit, which adds the copy's last commit to the head's ancestry: a restore in place, `coldtier backup --overwrite`, or the purge of a deleted
namespace. The purge of a live one fails instead, since a job that erases one row has not decided to discard a day of writes. That commit also passes the copy's version
and upload generation, and starts the scan for lost checkpoints.

It does not raise the sequence: the fence of a swap with an unknown outcome repeats until it has reached that swap's sequence. So a copy can be replaced by a head with a lower one.

Before the backup deletes a shared object, or a checkpoint is removed, it checks the descent of each branch that collection has read. That is two GETs for each such branch.

## Found on the way

A restore over a snapshot with a lost segment leaves a restore point that needs this segment. The backup then failed for that namespace until the point expired.
It now copies such a point without the segment, and `verify` names it in both stores.
