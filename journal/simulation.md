# Deterministic simulation

## Problem

The promises must hold under any combination of faults. A test on real processes tries one order of
events in several seconds and cannot repeat it. A model of the protocol tries many, but says nothing
about the code. So the real nodes run in virtual time, and a seed fixes everything.
`docs/simulation.md` describes the result; this entry records the choices and what the runs found.

## Executor

| Option | Verdict |
|---|---|
| Tokio's paused clock, as in the cluster tests | Not used. Timers have 1 ms steps, tasks run in one fixed order, and a pause needs a wrapper on every task. |
| **An executor of 280 lines** | Kept. It picks a random ready task, a poll takes 1 µs, and a process pauses after a chosen number of polls, so at any await point. A hash of all polls tests the replay. |

A seed simulates about 28 s in 25 to 40 ms of CPU time. The profile is flat: allocation has 10%, the
executor about 10%, and no product function over 1%. The node's own sweep lists 16,384 slots a pass,
so the simulation leaves it at one day and calls `sweep_slot` for the few slots in use.

## Checker

A client's history alone leaves the order of concurrent and unacknowledged writes open.

| Option | Verdict |
|---|---|
| Search for a linearization | Not built. A third of the writes are abandoned, each doubles the search, and a failure points at no event. |
| A marker row in every write | Not built. Deleting a namespace erases the markers, and no write could be a no-op. |
| **Check each head as it reaches the store** | Kept. Its receipts name the writes. A separate node reads its rows, and the model must reproduce them. A bad merge fails at its swap, even if no client ever reads it. |

Receipts hold the commit id, which the entry node draws at random, so the platform logs the random
numbers that each request draws. Writes with and without a key are two ordered lists; only their
interleaving is searched.

## Bugs found

| Found in | Bug | Fix |
|---|---|---|
| 3 of the first 200 seeds | A listing marker stayed forever after a failed write to a deleted namespace, or after a PUT that applied late. The deleted namespace stayed listed. | The sweep lists the markers of deleted and re-created namespaces. It raises a tombstone's incarnation before it deletes one, as it does the generation for segments. |
| 5 of 3,000 | Only the control thread detected pauses. With the request threads stalled, a write waited in its socket, got a fresh deadline, and committed after writes that were sent up to 80 s later. | A second tick on the request threads; a gap of 5 s starts the same quarantine. |
| 2 of about 19,000 | A query joined a head read that had spent its deadline in an outage, and failed although storage was back. | A query whose joined read fails reads again. |
| Seed 37,017 | Sweeps of one slot overlapped, repeated each other's deletions and starved compaction, so writes got 429 for 40 s. Only callers of `sweep_slot` can cause this; the node's own sweep is sequential. | A slot that is being swept is skipped. |
| Seed 53,330 | A livelock. A sweep raised the generation in the same group as a flush of the tail, whose object then counted as too old. The group was retried until the sweep's deadline, and each attempt left an orphan: about 30,000 in that run. Writes were blocked meanwhile. | The flush of a commit skips the generation check. Its object is of the base head's generation, and a sweep in the same swap sees it referenced. |

Each has a unit test, because a seed is a different run after any code change. No run found a lost or
duplicated write, a stale read, a wrong result or a missing object in unweakened code.

## Wrong guesses

- **An incarnation is one period of membership.** A node that is admitted and evicted without seeing
  either rejoins under the same incarnation. The checker took the earlier eviction as a fence and
  reported a replay in about 1 of 3,000 seeds. The first correction, which ignored nodes that did not
  know of their membership, was incomplete. Now an eviction counts if its epoch is above that of the
  entry node's map when the request arrived. An independent review found that sound, but weaker than
  the original for a request that arrives before its node has seen its admission: no eviction fenced
  it. For such a request the node's last eviction now counts, unless the node has rejoined.
- **Independent random faults are enough.** They needed 147 seeds to notice a missing activation
  delay, and missed the release of a wrong tenure and an age counted from the reply in 600. The windows
  are short and need two or three faults in order. `faults/handover.rs` times faults to map swaps and
  sends dense traffic meanwhile, and delays now cluster just under the client's timeouts. Those two
  then took 26 and 57 seeds.
- **Every crashed node may come back.** Then a cluster without takeover recovers too. One restart in
  ten is now omitted.

## The long run

Seeds 0 to 99,999 took 15 minutes on 9 threads at low priority, on a machine with a load average
near 100. They cover 33 days of virtual time, 3.0 million acknowledged writes, 13.2 million
answered queries, 1.0 million incidents and 13.3 million faulty storage requests.

No seed broke a safety check. Three did not recover: 37,017 and 53,330 above, and 72,475, which shows
the same livelock as 53,330. The run preceded both fixes and the confirmation of forwarded writes.

A second run of seeds 0 to 99,999, at commit `a6f72c7`, had those fixes, read replicas, the marker sweep
and the tighter replay check. It broke no safety check. Seeds 11,019 and 21,189 failed to recover: a
node was still answering reads that had been sent up to 14 s earlier, and refused the check's only
read with the 429 that is documented for a queue of 5 s. Both backlogs drained within 3 s.

So the check was wrong, not the product. It now allows one such refusal, requires the backlog to drain
in 30 s, and repeats the read. An independent review found the first version too loose: a backlog of
any namespace excused the refusal, and so did any kind of overload. It now takes the namespace's own
backlog and that one error.

With this check and the same product code, **all 100,000 seeds pass**, in 306 s on 20 threads.

## A lost request to complete an upload

Striped segments brought multipart uploads into the simulation, whose segments had been too small for them. Seeds 292, 1,705, 6,578 and
19,488 then failed to recover: every write got "too many writes awaiting compaction". The merge policy was the first suspect, but a merge
was running. Its request to complete an upload had been lost in a partition, and had a timeout of 120 s, which was meant for the largest objects.
Release 0.1.0 has the same fault. The timeout is now 3 s plus 100 ms for each part, and doubles with each repeat.

Seeds 22,230 and 23,021 gave a write a 500 for a missing object. The response to its completion was lost, and a sweep deleted the
still unreferenced object before the repeat. Nothing was lost, so that is now a 503.

## Weakened rules

`tests/mutations` first had 56 patches. The simulation caught 49, and
45 of those within 300 seeds. Five of the rest protect no promise. Two are real gaps of the fault
schedule, missed in 2,000 seeds each: an activation delay without slack for clock drift, and the
omission of the guards' last check before a swap. Both first appeared to be caught, as a replay, by the
checker that miscounted evictions; every `ReplayedWrite` result was measured again after its correction.

### All patches in one binary

A build for each patch took up to several minutes on a loaded machine. So at commit `47f0ed0`, a one-off script copied each patched
function body into a branch that an environment variable selects. That covers 79 of the 85 patches. `run.sh` ran the six that
change a constant or a struct, and two of the 79, which gave the same first seed and violation by both methods.
[The results](../tests/mutations/README.md#results): 58 are caught, in searches of only 300 to 1,000 seeds.

- **A patch can apply, compile and disable nothing.** `inherit-unconfirmed-head` and `replica-check-without-lease` left the newer
  check `is_fenced` in force, which enforces the same rules. Both were rewritten.
- **Run the seeds without a patch first.** Three unrelated patches were "caught" at seed 208 of commit `6ff2218`. That was a real
  duplicate write, which `47f0ed0` fixes; `fingerprint-ignores-takeover` now reproduces it.
- **9 patches of the table below were not caught again.** Some had needed more seeds than these searches ran. But
  `release-before-swaps-finish` had needed 17, and now passes 400. Whether newer rules overlap these, or the fault schedule
  reaches them less often, was not determined.

### Patches that nothing detected

Thirteen patches, two of the backup and `mirror-no-delay` had no demonstrated detection. They were compiled into the test binaries, with an environment variable at each changed expression.

**Wrong guess:** that other rules had made them harmless. Ten failed existing tests, which had never been run against them. Six needed a new one, because the tests of their rules are covered by a second rule:

| Patch | What hid it | The new test |
|---|---|---|
| `commit-absence-beyond-swap-ids` | The receipt answers the second application | Displaces the receipt too |
| `read-head-before-activation` | A strong query also needs a fenced head | Sends an eventual one |
| `replay-ignores-forwarder` | The owner's challenge fails first | Pauses the forwarder after the challenge |
| `order-no-handover-check` | No test returned a superseded write | Does so |
| `inherit-from-any-tenure` | No test skipped a term | Drains two nodes while the third cannot read the map |
| `backup-checkpoint-removed-early` | Probably the audit after a promotion | Reads the copied head |

### Earlier results

The results with a † are from commit `b19eca2`, or for `commit-stale-resolution` from `995359a`. The `branch-*` and `checkpoint-*` patches and results follow commit `aa10685`. The others are from release 0.2.0 or earlier.

The number of seeds, from seed 0 to the first failure, is a single sample. The rows come from several
revisions of the product and of the fault schedule, and every code change draws new samples. The
`replay-*` rows precede the confirmation of forwarded writes, which now overlaps those guards.
[The entry on handovers](handover.md) has the results of the `inherit-*` patches.

| Patch | Seeds | Violation |
|---|---|---|
| `activation-any-release` | 26 | `StaleRead` |
| `activation-half-lease` | 200 | `StaleRead` |
| `activation-no-delay` | 148 | `StaleRead` |
| `branch-collector-no-fence` | 940 | `MissingObject` |
| `branch-commit-ignores-fence` | 141 | `MissingObject` |
| `branch-ignores-cycle` | 134 | `MissingObject` |
| `branch-no-checkpoint` | 14 | `MissingObject` |
| `branch-no-reference` | 36 | `NoRecovery` |
| `branch-only-direct` | 44 | `MissingObject` |
| `checkpoint-ignores-pages` | 16 | `NoRecovery` |
| `cache-evicts-pinned-head` | 6 | `StaleRead` |
| `cache-older-head-replaces` | 97 † | `StaleRead` |
| `collection-no-reload` | 3 | `UnexpectedError` |
| `commit-absence-beyond-swap-ids` | 545 | `MissingObject` |
| `commit-absence-with-current-etag` | 69 | `MissingObject` |
| `commit-client-retries-swap` | 101 † | `MissingObject` |
| `commit-deletes-after-unknown` | 45 | `RefusedWriteApplied` |
| `commit-ignores-own-swap-id` | 49 | `MissingObject` |
| `commit-ignores-receipts` | 2 † | `DuplicateWrite` |
| `commit-no-op-skips-swap` | 1 † | `LostWrite` |
| `commit-stale-resolution` | 1 † | `WrongResult` |
| `commit-unconditional-swap` | 2 | `InvalidHead` |
| `commit-unknown-is-committed` | 2 | `LostWrite` |
| `compaction-keeps-dead-rows` | 3 † | `InvalidHead` |
| `compaction-stale-inputs` | 46 | `InvalidHead` |
| `copy-shares-objects` | 145 † | `MissingObject` |
| `deletion-resets-generation` | 4 † | `InvalidHead` |
| `eventual-age-from-reply` | 170 † | `StaleRead` |
| `eventual-no-bound` | 96 | `AnswerDuringOutage` |
| `forward-resends-unknown` | 45 | `RefusedWriteApplied` |
| `head-no-checksum` | 53 | `WrongResult` |
| `head-sequence-not-raised` | 1 † | `InvalidHead` |
| `head-update-omits-deletions` | 11 | `WrongResult` |
| `lease-from-reply-time` | 22 | `StaleRead` |
| `lease-never-expires` | 13 | `AnswerDuringOutage` |
| `membership-no-takeover` | 58 | `NoRecovery` |
| `read-head-before-activation` | 381 † | `StaleRead` |
| `read-ignores-min-version` | 10 | `StaleRead` |
| `read-not-found-without-lease` | 2 | `StaleRead` |
| `read-shares-earlier-request` | 116 | `StaleRead` |
| `release-before-swaps-finish` | 17 | `StaleRead` |
| `release-inactive-tenure` | 283 | `StaleRead` |
| `replay-ignores-connection` | 63 | `ReplayedWrite` |
| `replay-ignores-forwarder` | 1,113 | `ReplayedWrite` |
| `replay-ignores-own-eviction` | 60 | `ReplayedWrite` |
| `replay-no-deadline` | 45 | `ReplayedWrite` |
| `replay-no-quarantine` | 574 | `ReplayedWrite` |
| `replica-check-without-lease` | 11 | `StaleRead` |
| `replica-joins-check-in-flight` | 32 | `StaleRead` |
| `segment-no-checksum` | 18 | `WrongResult` |
| `sweep-commit-adds-old-generation` | 1 | `MissingObject` |
| `sweep-commit-ignores-incarnation` | 30 | `MissingObject` |
| `sweep-ignores-pending-garbage` | 108 | `NoRecovery` |
| `sweep-keeps-orphans` | 3 † | `NoRecovery` |
| `sweep-no-generation-swap` | 1 | `MissingObject` |
| `sweep-stale-references` | 1 | `MissingObject` |
| `write-before-activation` | 6 | `StaleRead` |
| `write-head-not-installed` | 1 | `StaleRead` |
| `write-no-lease-after-swap` | 317 | `StaleRead` |

These were not caught:

| Patch | Seeds run | Why |
|---|---|---|
| `activation-no-slack` | 2,000 | Possible in principle, but the old owner must read the map within 0.2 s of its replacement, on the slowest clock, while the new owner has the fastest. |
| `replay-no-check-before-swap` | 2,000 | The other checks cover a group of one write. `abandoned_write_does_not_follow_a_newer_one_of_its_group` tests the rule. |
| `branch-cached-source` | 1,000 | A segment must be replaced and collected within one round trip. `branch_reads_its_source_after_its_reference_is_stored` tests the rule. |
| `checkpoint-late-reference` | 1,000 | A node must miss the upgrade until after an import. `reference_that_the_import_has_missed_creates_no_branch` tests the rule. |
| `checkpoint-page-ignores-fence` | 1,000 | A sweep must run between the upload of a page and its commit. `sweep_deletes_the_page_of_a_paused_spill_only_after_fencing_it` tests the rule. |
| `checkpoint-stale-table` | 1,000 | A segment must be committed, shared and collected during one sweep. `sweep_uses_the_checkpoints_of_the_head_that_has_fenced_an_orphan` tests the rule. |
| `collection-no-grace-period` | 600 | Not a safety rule: a reader that meets a 404 reloads the head. |
| `forward-no-map-refresh` | 600 | Not a safety rule: a receiver with an old map refuses, and the write is resent. |
| `membership-no-majority` | 600 | Not a safety rule: it prevents flapping during a partition, and only recovery after the faults is checked. |
| `forward-ignores-tenure` | none | Not a safety rule: a commit needs the lease of an active tenure anyway. |
| `write-admitted-without-storage` | none | Not a safety rule: such a write only fails later. |
