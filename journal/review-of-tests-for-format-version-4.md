# Review of the tests that format version 4 changed

A reviewer who wrote none of the changes compared the tests with those of `96e640d4`. Of 1,475 test names, 131 were gone, and
33 of 73 expected failures had been fixed, renamed or deleted. The review covered those names, each remaining test whose
numbers, comparisons or assertions differ, the fault scripts, the simulation's checker and `.ci/run`. Renamed tests and changes
of set-up were compared by their diffs. Except where a run is named, a verdict comes from reading.

## Weaker

| Check | What was lost | Action |
|---|---|---|
| Recall on segments of format versions 1 and 2 | Generated segments of up to 125,000 vectors, 12 distributions and both metrics became frozen ones of under 10,000 vectors, with only the cosine distance | `tests/history/test_earlier_recall.py` has 0.3.0 build 24,000 x 384 in both versions and metrics, and requires 0.95 for three query classes and four filters. It passes in 19 s. Projected codes at 125,000 x 768, and the other distributions, stay untested |
| `wall_clocks.rs` | Its keyed repeat gained a retry count and may get `unknown_outcome`. The end of the window is now shown by either repeat, not by the one without a key. `retry_is_recognized_while_three_neighboring_clocks_trail` passes with this weaker helper | The original request is back in two tests. It passes after a move to a trailing clock. After a move to a clock that leads by 11 minutes **it applies twice, which 0.3.0 prevented**. That is an expected failure and a documented assumption |
| Simulation: an error after a repeated poll | No error counted as a refusal, although 429 and `unavailable` promise that | Both count as refusals again. With that change alone, seeds 0 to 7,499 showed no new failure |
| Mutation patches | 33 of 73 no longer applied, against 8 of 68 before | All are regenerated, and compile together. They were not run again |
| The cache after a second upgrade | CI starts 0.3.0 in place of 0.1.0, whose object ids were the trigger | Left. `COLDTIER_VERSION_1_BINARY` runs the real case, and `slot_of_an_earlier_release_empties_the_cache` keeps the mechanism in CI |
| Repair of branch references | While a cluster is held at version 3, the sweep no longer restores a lost reference or index from the other | Left. Either record still protects the branch, and version 4 imports it |
| A branch that every listing omits | Two expected failures were deleted without a fix | Left: the store breaks its contract. The assumption now says that collection can delete the branch's segments. No test shows that loss |
| The history check, in the half of its namespaces that abandon polls | A write's timeout is no failure there, since each abandoned poll delays overlapping writes for 2 s | Left: that delay is a documented cost. The other half and all safety verdicts keep their rules |
| A chain of short-lived branches of version 2 | One link instead of 15 | Left: no writer of that version remains. `chain_of_over_256_*` covers chains without paths |

Seed 97562 passes with another schedule, so it proves nothing about the original failure.
`sweep_reads_the_index_of_a_branch_once_for_all_its_references` is the test of that bug.

## As strict, or stricter

| Change | Reason |
|---|---|
| Rows without vectors under version 1, replaced by a test of the refusal | It sends the same write, and requires every stored object to stay equal while the old nodes answer |
| Keyless TLS connections | The same 200 connections and 25 s, opened while the node has a map of version 2 |
| `interrupted_import_leaves_partial_row.py` | It accepts a named refusal, but now requires exactly the old or the new row. `--empty` keeps the interruption |
| `sdk_call_loses_its_response.py` | The two original proxies answer a poll with 501, so nothing commits. This one has the same writes, and drops the response that reports the commit. All four modes were run: each fails on 0.2.0 and holds now |
| `test_retries.py` | The original cases run without `respond-async`, and polled ones are added |
| Simulation: a polled write has no fence by its connection | Overlapping writes are checked with no tolerance instead. Clients without polls keep every rule |
| Simulation: a second commit of a polled write | Only if its receipt is gone or it was sent 10 s ago, and the model's contents do not change. That is the documented rule for an ambiguous retry. The 10 s were added after seed 67 failed |
| Simulation: the proxy's faults and the repeats of polls end with the fault phase | This followed two seeds that missed the recovery limit. That limit assumes that faults have ended, and is unchanged |
| Simulation: shards of a branch index, checkpoints and pages | The rule for shards is now the readers'. The others are new checks |
| Lost branch index, replaced by lost checkpoints | The same assertions on rows, with the loss of the record that now protects them |
| A purge with a damaged head of an unknown branch | It names that head instead of failing, and the rows survive |
| A 403 for a swap is an unknown outcome; an empty marker without a head is a lost head | The opposite verdicts are the fixes. The cost of the second has an expected failure |
| Receipts without a history | The refusal lasts 600 s instead of 120 s, and needs no timeout header |
| Import tests; the disk cache after a power loss; `edits_keep_the_invariants` | They expect earlier refusals, an empty cache and an exact replay |
| The history check's polled calls | They must apply at most once, and an SDK's call may not fail in a failover except by its timeout of 6 s. SDK calls were exempt before |
| `.ci/run` | Its jobs cover every test target and earlier step |

`abandoned_writes_under_random_faults.py` is new, and gained 200 ms between thread pauses before its first recorded run. Its author
measured the same losses on 0.3.0 with and without that. Without it, 30% of the newer writes get a 429.

## Obsolete

- Tests that imitate a running node of 0.1.0 or 0.2.0: store challenges, the bare secret, faults during that upgrade, and its forwarders, collectors and markers.
  Such a node can no longer share a cluster with this release, which two tests and `test_rolling_upgrade.py` check.
- Tests of the writers of versions 1 and 2, and of the schema downgrade in `import`.
- Unit tests of peer clock estimates, and of when a probe may be skipped. Both mechanisms are deleted; the cluster tests of clock steps remain.

## Later changes of the checkers

Both were reviewed from their diffs, by someone other than their author.

| Change | Verdict |
|---|---|
| The simulation permits a polled write's repeat if its own group may have displaced its receipt | Acceptable. The repeat must still change no row, and a log of two receipts makes that case reachable |
| The history check treats a confirmed call of 10 s or more like an SDK's retry | Weaker than before, but equal to the documented rule: such a repeat changes no row, and may report its own version and counts |

## Checks that were made strict

| Check | Before | Now |
|---|---|---|
| A restore, branch or query of a restore point gets `snapshot_expired` or `not_found` | Always accepted, except `not_found` for a write | The stored head must lack the point, or its record or its snapshot's acknowledgement must be later than the request |
| The record of a restore point | Never required | Stored before its head, unless the point is periodic |
| A pending marker replaces another | Accepted for any marker that is not live | Only in the head's bucket, and below the head's incarnation |
