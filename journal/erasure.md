# Erasure

## Problem

A deleted row stayed in its segment until 8% of that was deleted, and was carried into copies. A deleted namespace's text stayed in
a cache file until the ring overwrote it. And the sweep began at a random slot 22 minutes after each start, so frequent deploys bounded nothing.

## The bucket

| Option | Verdict |
|---|---|
| Rewrite a segment soon after each deletion | Every file save deletes rows, so each would cost a whole compaction |
| A key for each namespace, destroyed at its deletion | It does nothing for rows, and costs every read |
| One time for each namespace | A busy namespace always has deleted rows, so the time never advances |
| **The time of each segment's first deletion** | Chosen. The sweep rewrites a segment at half of the deadline |

The times are one map in the head, not a field of each segment: a head update omits the segments that a replica knows, and a new owner would have lost their times.
The first version lost them anyway, because decoding removed the entries of absent segments. A review by a second model found that.

A copy inherits the times. Leaving out deleted rows would turn a copy inside the store into a compaction. A purge before the copy gives that result.

The default is 30 days. Each rewrite also ends the sharing of a branch, so with 7 days a branch would share for only 3.5 days after its first save.

The sweep's step now comes from the wall clock. A node checks four times in each step for slots of this and the previous step that it has not swept. The interval is 23 hours, so that a
cluster that stops every night does not always miss the same slots. A process also [makes up for missed turns](bugs/promise-5-extended-erasure-deadline.md).

## The disk cache

Former owners and replicas hold blocks of objects whose deletion they never see.

| Option | Verdict |
|---|---|
| Tell every node of every deletion | 300 messages for each collection, and a node that is down misses them |
| Ask the store about each cached object | The index has hashes, not keys |
| A write time in each record | After a cache loss, all records would expire together |
| **Expire each namespace at its own phase of a period** | Chosen. The only state is the time of the last step |

The cost is one reload of each cached namespace every 7.5 days. Each step punches holes in all space without a live record, which also covers removed
and superseded ones. The top 40 bits of an object's id now come from its namespace, so that a purge finds objects whose keys nobody remembers. That
makes the disk cache of 0.1.0 unusable, and the upgrade erases it. A node that misses a purge [finds its record](bugs/purge-skips-absent-node.md).

## Result

One node ran with `--erasure-deadline 6m` on the `brief` profile, and was killed and restarted about every 45 s. All files were searched for a vector's bytes every 5 s.

| Deleted | Gone from the bucket | Gone from the disk cache |
|---|--:|--:|
| A namespace | 15 s | 15 s |
| One row of 2,000 | 261 s | 40 s |

[Branches](branches.md#measurements) has the times of a purge.

## The deadline on real processes

Three nodes with `--erasure-deadline 6m`, three buckets and stripes ran 787 random writes, deletions, branches and copies with two kills, and no purge. Then one node was restarted every 45 s.
Six minutes after the last operation, no file of the store or the caches had any of 353 deleted vectors, while the same search found live ones.
