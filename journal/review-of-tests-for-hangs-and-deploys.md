# Review of the tests for hangs and deploys

A model that wrote none of the changes compared `8bb5cdea` with `aab95011`, by reading. It ran no test.

## Weaker

| Check | What was lost | How to restore it |
|---|---|---|
| `overlay_query_fails_while_both_are_written.py` | Its concurrent writes get five attempts, 3 s apart. They are the trigger and the fix pauses commits, so a failed write is hidden and stops that writer for 3 of 10 s | Repeat only the initial load |
| `held_replica_misses_writes_after_rollback.py` | A strong read of the replica had to show 120 rows at once. Now it may be stale for 60 s | Repeat only after an error |
| `purge_takes_no_rolled_back_tombstone_for_a_new_deletion`, both versions | Both must pass, but the lost commits now include a second deletion. No purge test keeps the original case, where copy and tombstone share their last deletion | Run both |
| `backup_continues_after_the_loss_of_a_segment_that_no_cache_has` | Its successor first completes a copy. The original lost a segment before any copy | Keep the original steps too |
| The histories' workloads | New random draws change every seed's requests. A fifth of current queries see two thirds of the rows, and restores replace 6% of the query record's writes. Coverage is wider, but step 5 forbids this | Use separate generators and added requests |
| Timeout of open issues' scripts | 480 s instead of 240. A timeout now always fails, but the deterministic scripts' limit doubled | Keep 240 s for those |
| `test_overload_recovery.py` | With a release build, a fixed script's uncaught exception failed the suite. Now it is rerun, or excused if the cores are busy. Otherwise stricter | Repeat only set-up failures |

## Weaker than they look

| Check | Gap |
|---|---|
| Four new `recall_is_low_*` scripts | In no list, so CI runs only their Rust counterparts |
| The history's token | If its creation fails, the run passes without tokens |
| `pin_survives_deploy.py --format-4` | Its expected failure accepts a wrong row as well as a 410 |

## Justified by a change of behavior

| Change | Behavior |
|---|---|
| A pin must serve its row after its owner's crash, instead of a 410 | [Pins follow their namespace](pin-transfer.md). Purges, deletions and timeouts still require the 410. No test requires it for a lost live pin |
| The reference of `stored_format::tokens` has its release's defaults | [Schemas now state them](bugs/promise-26-schema-does-not-recreate-index.md). The comparisons are unchanged |
| The bounds on an isotropic query's row blocks and on code bytes are gone, with two tests of short codes | [Both optimizations lost recall](bugs/denoised-estimates-miss-weak-topics.md). Every recall case keeps its data and 0.95. Nothing replaces those bounds |
| A 503 of the whole scan is a missed limit | It was a failed set-up |

## As strict, or stricter

| Change | Verdict |
|---|---|
| Twelve expected failures in Rust must pass, one under a new name | Stricter, with the same steps |
| 20 script cases moved to `FIXED_SCRIPTS` | Stricter, apart from the overlay's retries. None left the lists or moved back |
| Failed set-ups fail the suites of known issues and proxies | Stricter. Other fixed scripts repeat only their set-up |
| The checkers of ids, receipts, timeouts and backup restores | Stricter |
| The balance's 30 s, the failover's 13 s, the burst's 330 ms | Stricter, or the same value |
| Five mutation patches | The same mistakes. Every patch applies |

## Since the review

The overlay script repeats only its initial load again, and the held replica's read only an error. The other weaker checks remain.

A second model, which wrote none of the reviewed changes, then restored those. It has not been reviewed itself.

| Check | Now |
|---|---|
| The two scripts of `bebbc2b1` | As strict as at `aab95011` in their verdicts. The overlay's concurrent writes have one attempt. The replica's read is repeated only after an error, and the first answer must have 120 rows. Its set-up writes are still repeated |
| The purge after a rollback, in both versions, and the loss of a segment before any copy | `backup/first_copies.rs` has the original steps, and all three pass |
| The histories' workloads | Tokens, affected ids and restores have their own generators. Queries with a token, and restores, are added to the others |
| The history's token | A failed creation fails the run, unless it starts on an earlier release. So does any failed client process, which was only printed |
| Timeout of open issues' scripts | 240 s for the deterministic ones, which took 1 to 23 s |
| `test_overload_recovery.py` | An exit status of 1 without a verdict is neither repeated nor excused |
| `pin_survives_deploy.py` | A wrong row fails the suite, also with `--format-4` |
| Four `recall_is_low_*` scripts | **Left** out of CI |

After these changes, a history of 202,824 calls and a query record of 5,275 queries hold. The checker detected all ten falsifications of ids, overlays, tokens and restores, ten times each.
