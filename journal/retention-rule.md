# When a checkpoint goes

## Problem

Releases 0.3 and 0.4 stored, for each shared segment, the *path* of [checkpoints](checkpoints.md) through which it had come. A checkpoint that no path named was removed.
That needs every copy of a path to agree with the source's table, and it failed in three ways: after a [restore](bugs/loss-23-restored-branch.md), after a
[promotion](bugs/loss-24-promoted-branch.md), and after the [recovery of a head](bugs/loss-25-recovered-from-branch.md).

Paths existed for two reasons. A branch that is created again must not keep one checkpoint for each time. And a namespace that is restored from its branch makes a cycle,
whose checkpoints must not keep each other for as long as any other branch lives.

## Options

| Design | Verdict |
|---|---|
| Drop the paths of a restore point, and link each changed path in the backup | Fixes the reports, but each further copy of a head is another case, and stored paths stay wrong |
| Keep a checkpoint while any namespace below its holder uses a segment that it names | Sound, but both leaks return |
| Mark and sweep over all heads | No checkpoints at all, but a purge would read 40M heads |
| **The second option, for chains without loops, with one checkpoint for each holder and segment** | Chosen. `retention/mod.rs` has the rule and its proof |

The rule reads only which segments a head uses. So a head of any age agrees with a table that has the holder's name, and no stored byte changes.

- **The search leaves neither the checkpoint's namespace nor the segment's origin.** That ends the cycles. A paused collector then may find no checkpoint back to the origin,
  so it reads the origin again before it deletes a segment that had a checkpoint. That is one GET.
- **The newest checkpoint stands in for older ones.** Keeping the oldest was considered, and is unsound: a collector reads a holder again only for a checkpoint that it has not seen.
- **A reference stands in only for a reference,** since a collector with a head from before the import sees no table. One of release 0.3.0 stands in for none, because that release deletes the reference of a refused operation.
- **Below format version 5, a head with stored paths keeps all its checkpoints.** An older node would remove the stand-in, which no path names. New heads store no path, which such a node treats as unknown.

## Cost

The scan for lost checkpoints no longer knows which branches are direct. It searches from each origin once for a whole scan, instead of from the origins of indirect branches in each step.

A deleted namespace on a cycle that omits the origin keeps its checkpoint for as long as a branch beyond the cycle uses the segment. Only its own sweep follows it.
