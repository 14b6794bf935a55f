# Review of the tests that format version 5 changed

A model that wrote none of the changes compared the tests, the simulation's checker, the mutation patches, `.ci/run` and the manual with those of `e650dd83`.
It did so by reading, and ran no test. No test name is gone. New tests were only searched for a missing assertion.

## Weaker

| Check | What was lost | How to restore it |
|---|---|---|
| Simulation: unused checkpoints | A recovered checkpoint was a failure, since that store loses nothing. Now it passes if its branch uses any shared segment, also as a duplicate. The sweep can create one from an outdated entry of a holder list | Count it in the bound on checkpoints |
| Simulation: `corrupt_head` of the new workload | Its nodes restart with a grace period of 45 s instead of 0.1 to 10 s. That [catches one more mutation](lifecycle-simulation.md), but no period ends during the scan for lost checkpoints any more | Choose either period at random |
| Simulation: workload | Odd seeds imitate version 4, so about half as many runs have version 3. Under an eighth end their earlier processes halfway through the faults, which was added since few runs upgraded. The four regression seeds were not shown to still reach their faults | Double the quick seeds. Run those four with their fixes reverted |
| 26 new scripts in `TIMED_SCRIPTS` | That list accepts a pass, a failure and a crash, also of a script that does not depend on timing | Move those to `DETERMINISTIC_SCRIPTS` |

## Restored after this review

| Check | Now |
|---|---|
| The rolling upgrade started only from 0.4.0 | It starts from 0.3.0 too |
| The simulation exempted holder lists without reading them | An entry without a checkpoint is a failure |
| `no_series_of_writes_removes_a_restore_point` no longer fills the head | Another test bounds a full one: 48 KiB for 257 points, against 32 KiB for 128 |

## Promises that became weaker

| Before | Now |
|---|---|
| After a node's failure, queries take at most 750 ms and writes resume within 5 s | A delay that all nodes have extends both, by up to 6 s |
| No write removes a restore point, and beyond 128 only hourly ones are added | More are kept, but a write removes a listed one beyond 256, or beyond 32 overwrites. The former has an expected failure |
| The backup keeps the copy of lost commits until an operator decides | It [expires](lost-commits.md) after 18.75 days by default, for the erasure deadline |
| Rows outside a token's filter affect only latency and versions | They also affect the misses of `ANN` |
| After a rotation, a restore point keeps the earlier key | It needs the latest key too |
| Within the assumptions, known issues other than recall cost no right answer | That sentence is gone, and the README lists losses and wrong answers |

## Justified by a change of behavior

| Change | Behavior |
|---|---|
| A purge after a rollback succeeds and names the namespace as retained, instead of failing. The copy must still have all its rows | [Lost commits](lost-commits.md) become a restore point |
| The set-ups of `remote_merges.rs`, `remote_upserts.rs`, the slow copies and `purge_asks_the_owner_of_a_branch_for_its_pins` turn restore points off | The first point [no longer waits for an hour](bugs/loss-36-write-without-restore-point.md). Faults, limits and assertions are unchanged |
| Restores from the backup send `replace` or a condition, also in the simulation | Another namespace with rows is no longer replaced by default |
| The simulation judges a checkpoint by its segments instead of a branch path, and bounds their number | Heads have no branch paths |
| The reference of percentiles, and of matching lines | [The nearest rank](bugs/wrong-46-percentile-rank.md), and [the lines of `grep`](bugs/wrong-44-lines-differ-from-grep.md). The latter reference now follows the implementation's steps, so `api/matching_lines.rs` is the independent check |
| A `Sum` that overflows is a 400, not null or a float. `query/units.rs` compares the error in one partition, and then the float sum | The same entry on percentiles |
| Imported timestamps keep their digits, and have `Z` only with a zone | [They were truncated](bugs/loss-39-import-truncates-timestamps.md) |
| The Go and Java SDKs from 2.3.0 get a 202. Earlier ones and C# must still get a 200 | They confirm their writes |
| The promotion of a million branches may take 23 s instead of 21. That test is new, and its links are now valid | It [converts 2,000 links](bugs/loss-32-promotion-times-out.md) again |
| `latest_deletion_is_undone_after_any_number_of_others`, also new, expects 257 points instead of 256 | Overwrites have their own bound |
| Version 5 replaces 4 in the tests of upgrades, and a promoted store has one more key | The new format, and the [audit](checkpoint-audit.md) |

## As strict, or stricter

| Change | Verdict |
|---|---|
| `branch_that_every_listing_omits_keeps_its_segment`, `recall_is_low_for_minority_without_dominant_factor.py` | Stricter: both expected failures must pass, unchanged. The loss of both records of a branch is a new one |
| `key_outlasts_a_move_to_a_node_whose_clock_leads` | Stricter: the expected failure must pass. Its store gained a clock, which the fix needs and the assumption names |
| `copy_of_a_branch_outlasts_the_recovery_of_its_rolled_back_source` | Stricter: version 4 keeps its assertions, and at version 5 the branch must stay readable |
| `purge_and_sweep_erase_what_a_failed_node_has_left_in_the_backup` | As strict: it drops a handle that kept the failed node alive |
| The benchmark sends no burst after its window | As strict: [the failed test](bugs/benchmark-queries-after-its-window.md) is unchanged, and such queries were not counted |
| Mutation patches | The regenerated ones make the same mistakes, and those of the simulation's new workload are added. The deleted `backup-no-link` was never caught |
| Tests of globs, the importer's fixture, new parameters and fields | Moved or adapted, with the same values |
