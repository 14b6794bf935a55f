# Checkpoints

## Problem

Release 0.3.0 found the [branches](branches.md) of a namespace through empty reference objects. Listings proved unreliable, so it added an
index of them, then shards for that index, then a record of the index in the head, and then a scan for a lost index. That was 1,250 lines, and still:

- The record was asynchronous. An index that was lost before it, or rolled back between two sweeps, could cost a branch its segments.
- A restart or any damaged head failed the scan, so deleted rows outlasted their erasure deadline.
- Simulation seed 97562 did not finish its collection in 90 s, because each reference caused a read of its branch's 65 index objects.

The common cause: the fact "this segment has a branch" was stored apart from the fact "this segment is replaced".

## Options

Only the last one was built.

| Design | Why not |
|---|---|
| Any node swaps the source's head | It loses every race against a busy owner |
| The branch's node reads the source, and asks the owner to retain those segments | The owner must refuse a segment that was replaced meanwhile, so a source with frequent merges starves its branches |
| Keep the references as a second record, instead of a scan | The least code, but the loss of a head and a reference would lose rows, which 0.3.0 survived |
| Under format version 3, a branch is a copy | No old writer at all, but a large branch would time out during each upgrade |
| Under format version 3, collect nothing that may be shared | A cluster that is held at that version would miss its erasure deadline |
| **The source's owner commits a checkpoint, and returns that snapshot** | Chosen. Branching now waits for the source's failover |

`retention/mod.rs` has the safety argument, and [a later entry](retention-rule.md) its present rule. Details that took thought:

- **The snapshot is the base of the commit group.** The head after the group may have segments that the checkpoint does not name, and no query sees a state inside a group.
  The owner has installed a successor before it replies, so a branch cannot [show a write before its source](bugs/branch-shows-write-before-its-source.md).
- **The checkpoint is in the second round trip.** By then the destination's head is known, so a refused operation commits nothing and the generation is no guess.
  Nothing releases the checkpoint of a failed operation, so a collector must fence it by a swap. To keep a busy destination from starving that, 16 writes fence it too.
- **The reply is a delta.** The first version sent the whole head, which each concurrent operation decoded into its own memory.
- **A checkpoint names its segments.** A newer segment is collected without reading a branch, also with 10,000 branches or a damaged one.
- **Pages are size-tiered.** At first their requests were in the bulk class. In the test with 10,000 branches the head then reached 63 KB, above its limit of 32 KiB of growth. As foreground requests they meet it.
- **A head is read after each checkpoint that names it,** once for each level of the traversal. One read for the whole traversal is unsound: a scan can add a checkpoint after the read.
- **The sweep uses the table of the head that fenced an orphan.** Between its first read and its fence, the segment can be committed, shared and replaced.

## The upgrade

Until the cluster writes format version 4, a branch stores a reference and an index entry, and collection reads both as if they were checkpoints. So there is one traversal.
Under version 4, a namespace imports them before its first collection. It lists only after a head of version 4 is stored, and an operation that reads such a head
abandons its reference. So no import misses a reference that becomes a branch. A used reference is never deleted, because a paused collector may hold a head from before the import.

Each namespace pays for this once, with one PUT. Each later collection saves a LIST and two GETs. While a cluster stays at version 3, new nodes neither record an index nor repair one.

## Lost checkpoints

The tombstone that replaces a damaged head has no checkpoints, and neither has a lost page. The table then says so, and retains everything until a scan of all heads has ended.
The scan's position is in the head. A damaged head that it meets becomes a holder, which the purge names, instead of an error.

The scan cannot tell which namespaces an indirect segment has passed. It adds such a holder if the graph of the segment's origin reaches any incomplete table. A wrong guess costs one entry.

It has two limits, like the earlier scan: it needs the slot listing or the marker listing to show each branch, and it misses an operation whose swap is delayed
from before the loss until after the scan.

## Copies and pins

Both still restart the grace period of their objects. A checkpoint at the start of a copy would add a round trip and two swaps of the source to each of the 16,000 copies
that load the fleet, and would make a copy wait for its source's owner. A checkpoint after 30 s would be free, but version 3 needs the present renewal, so it would be a second implementation
with the same behaviour. Neither was built.

They also differ in kind. A checkpoint protects an acknowledged branch, so it must survive every failure. The loss of a pin or of a copy's renewal only restarts a read.
A pin needs just the read permission and no PUT, also in a `read_only` namespace. As a checkpoint, it would let a reader commit, and its timeout of 10 minutes would need a swap to renew it.
A purge would have to remove both kinds of holder, while it must keep those of branches. A client that needs a durable snapshot can branch.
and its shared segments in `list_used_objects`.

## Seed 97562

A seed replays only on its own commit. On `96e640d4` it starts to collect at 109.9 s and fails at 202.8 s. With the same schedule, and one change from that moment on, which reads each branch once
for each level, collection ends at 175.4 s. That confirms the cause. On current code the seed passes with another schedule, so
`sweep_reads_the_index_of_a_branch_once_for_all_its_references` is the test of this bug.

## Measurements

`experiments/lifecycle/measure_branches.py`: three nodes, the `brief` profile and the client on four cores, at a load average of 53 to 78. A development build alternated three times
with the release build of 0.3.0. Times are the median, and the 99th percentile in parentheses; the first two rows have 30 samples.

| | 0.3.0 | Checkpoints |
|---|---|---|
| Branch of an idle source | 251–252 (256–260) ms | 255–258 (264–275) ms |
| Branch of a source with continuous saves | 250–255 (253–265) ms | 261–272 (348–357) ms |
| 10,000 branches from 128 clients | 298–322 a second | 333–334 a second |
| Their latency | 368–410 (748–1,071) ms | 372–379 (487–506) ms |
| A save on the source meanwhile | 103–122 (196–239) ms | 183–190 (281–304) ms |
| Purge of that source | Not run | 54–55 s |

The cost is the shared commit queue: a branch and a save can each wait for the other's swap. No request failed.

Two nodes of 0.3.0 and two new ones created 36 direct and indirect branches. All rows survived the purges of their sources, half before and half after the switch to version 4.
