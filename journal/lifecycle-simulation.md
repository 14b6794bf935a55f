# The life cycle workload of the simulation

## Problem

The [simulation](simulation.md) checked each deletion of an object, and still missed [three losses](retention-rule.md). Its clients rarely gave a namespace the same segment twice,
and its store never lost anything. Its checker derives the order of commits from consecutive heads, so a rollback or a promotion would void most of its checks.

## Options

| Design | Verdict |
|---|---|
| Teach the main checker about forked histories | Every check would need the exceptions, and all seeds would change |
| A random walk over one engine | Built as an engine test. It finds the restore bug at once, but has no second node, backup or promotion |
| **A second workload on the same executor, with one sequential client** | Chosen. Its model stays exact, while collection, sweeps and the backup run concurrently |

## What it took to find each bug

With uniformly random operations, the restore bug first showed at seed 600, and the promotion bug not in 1,000 seeds. Each needs five steps on one pair of namespaces, with a sweep between two of them.
So some operations now continue with a sweep and the release of the source's segments. That moved them to seeds 14 and 155.

The first mutation for the recovery of a head disabled the [holder list](holder-list.md) too, and a rollback caught that instead. It now removes only the list of the damaged head.
No seed caught that in five minutes, because the grace period ended during the scan for lost checkpoints. With a longer one after a corrupt head, seed 41 does.

Before the fix of loss-35, 10 of the first 60 seeds showed it. The workload found no new bug in 1,000 seeds.

## Not covered

Pins, revoked keys, several buckets, the loss of a whole bucket, and failures of a node or of the store during a client's operation. The main workload has the last.
