# Review of the relaxed checks

The reviewer wrote none of the reviewed changes, and compiled nothing: verdicts on Rust tests come from reading. Runs used release builds of `aab95011` and 0.4.0, on three cores of a busy machine.

## The replaced script of the expired key

**The earlier script is wrong, and its replacement is as strict.** It made only the node's clock lag, so its key was seconds old by the store's, which the manual names as the measure.

| Run | Current | 0.4.0 |
|---|---|---|
| The earlier script, unchanged, with `--real-time` (11 minutes) | Holds | Not run |
| The replacement, and its control | Hold | Hold |
| The replacement with `--lagging-node` | Holds | Broken |

It has the same requests and the same expected row, and no swap precedes the third write. It was not run on a release that has the original bug.
An expired key still discards a write [if the store's clock is wrong](bugs/wrong-clock-prolongs-idempotency-key.md).

## Three changes

| Change | Verdict |
|---|---|
| Both rolling upgrades run after the other jobs (`aab95011`) | **Weaker in effect.** Limits, workload and assertions are unchanged, and the other jobs' load was never part of the test. But the failure was real: a deploy refused a write. Acceptable only while known-52 keeps its expected failure and is listed as breaking that promise. No test deploys on saturated cores |
| The quick simulation runs 400 seeds (`e75eeda5`) | Stricter. The first 300 seeds remain. What failed was a count that guards against a vacuous run, and no guarantee. Each such count needs a quarter less for each seed |
| The tests that left with the short codes | As strict. The removed assertions measured short codes only: their bytes, and when they are not read. Every recall case keeps its data and its 0.95, the bounds on rounds and row blocks remain, and the rare topic is a new case. No list has `recall_is_low_for_rare_topic_with_short_codes.py`, so CI runs only its Rust counterpart |

## Relaxed rules of the checkers (known-84)

| Rule | Verdict |
|---|---|
| The 202 of a poll is an unknown outcome | **The test was wrong.** The promise is that a write applies only if its `Location` is fetched, and it was. The 202 of the write itself still excludes it |
| A confirmed call of 10 s counts as a retry | **Restored** where [receipts now last 120 s](bugs/known-18-late-poll-reports-second-attempt.md): in a namespace with fewer than 128 attempts, unless a node runs an earlier release. In a busy one the test was wrong, by the manual |
| The simulation lets a repeated poll commit again | **The test was wrong** for a receipt that has expired or was displaced, and the repeat may change no row. The rule is looser than today's product: it accepts any absent receipt, and any repeat after 10 s. Not tightened, since that needs a run of the simulation |
| A timeout beside abandoned polls is no failure | **Restored** for a request without polls that gets no answer for 12 s, since a write's deadline is 10 s. For the clients' timeouts of 2 and 4 s the test was wrong: each abandoned write may delay another by 2 s |
| A restore from the backup may always fail | **Restored.** It may fail only if the backup store has a fault, or when other writes may |

## Raised bounds (known-85)

| Bound | Verdict |
|---|---|
| The wait for a balanced cluster, from 30 to 90 s | **Restored**, see below |
| The failover's wait, from 3 to 13 s | **The 3 s became wrong** when [a failover's backlog](reads-before-builds.md) was given 15 s on purpose. But the test reads that constant, so it bounds nothing. It now states 13 s |
| The burst, from 330 to 345 ms | **The test was right.** The 15 ms are the cost of [pacing at 90%](link-pacing.md) instead of 95%, whose gain was within the noise. It takes 340 ms, so 330 is back as an expected failure |
| A save, from 0.65 to 0.85 MB | **The test was right**, and is back as an expected failure. The budget is 0.69 MB |

### The wait for a balanced cluster

**Wrong guess:** a node that is marked slow. It has no quota, so the map is balanced without it.

**Probable cause:** the test's proxy. For each connection it read `/proc/net/tcp` in Python before it relayed a byte, and that lists every socket of the machine, about 4,000.
A probe has 500 ms. In a run with delayed links, the nodes refused joins and evicted each other. The proxy now asks the kernel for the one socket.

| Five nodes, three cores; three alternating runs | Slowest lookup, s | Until balanced, s |
|---|---|---|
| 15 busy processes, before | 3.4, 2.4, 1.7 | 7.9, 6.4, 6.5 |
| 15 busy processes, after | 0.4, 0.1, 0.1 | 3.3, 2.8, 3.2 |
| 45 busy processes, before | 10.2, 3.1, 6.6 | 23.5, 9.7, 16.1 |
| 45 busy processes, after | 0.6, 0.5, 1.0 | 5.0, 6.1, 5.4 |

No run reproduced a wait of 30 s.

## Expected failures with a failed set-up (known-88)

With a binary that does not exist, the tried cases of both script lists were expected failures, and now fail.

| File | Change |
|---|---|
| `test_known_issues.py` | A script without a verdict fails the suite. Only the absence of MinIO skips one. An open issue's script has 480 s, since it may wait for all its own timeouts |
| Nine of its scripts | `setup_steps.py` repeats their writes and measurements up to five times. A 503 of the whole scan now counts as a missed limit instead of a failed set-up |
| `test_overload_recovery.py` | A run without a verdict is repeated once, and then fails, unless other processes have taken its cores. **Left:** with a debug build, as in CI, a missed limit of a fixed script is still an expected failure |
| `tests/proxies/test_write_order.py` | An expected failure accepts only an overwritten value, instead of any assertion |

The scripts of the shutdown and of the compressed burst have no step to repeat. The large writes of `memory_bound_has_exceptions.py` are not repeated.

## The history check

| Subject | Before | Now | Falsified records |
|---|---|---|---|
| Affected ids | Never requested | Two in five writes ask for them. The model gives the ids, and a response may lack them only if they do not follow from its counts | A changed id, a missing list, a needless `affected_ids_omitted`, another id in a keyed repeat |
| Overlays | In both records | Also with a token | A shadowed row is shown; an overlay shadows nothing |
| Tokens | Only with one writer, and strong | Also a fifth of the history's queries, across deletions and restores | An ignored filter, a hidden row |
| Restores | Writes of the history's model, never falsified | Also among the writes of the query record | Another snapshot, a refused restore that applied, an answer from before the restore |

`test_checker.py` detected all 29 falsifications, ten times each. The query check rejected 33 to 43 of 50 records of each of its three kinds; a falsification need not change the answer.

| Record | Calls | Faults | Result |
|---|--:|--:|---|
| History with ids and tokens | 39,042 | 12 | Holds |
| History with the restored rules too | 56,354 | 12 | No wrong answer. One read took 0.83 s in a failover, beside other load. One call used up its five failures on its own late polls before a deploy began, which counts as `Availability` |
| Queries, with 24 restores | 5,882 | 9 | Holds |

**Wrong guess:** that the ids of a plain upsert always follow from its counts. After the namespace's deletion their type is unknown, so a keyed repeat has `affected_ids_omitted`. The check permits that after a deletion.
