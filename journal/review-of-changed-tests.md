# Review of the tests that the fixes changed

An independent review read the changes to existing tests from 97124eb to f61c254.

## Weakened, and tightened again

| Test | Change | Now |
|---|---|---|
| The processes' `handover` | Any version from the last write on passed, since merges raise it. | A version never falls below one that any response had. |
| `many_segments_share_their_candidates` | Reads of digests were not counted. | At most one for each segment |
| The rounds of vector queries | Only queries without ties remained. | `vector_queries_with_tied_distances_take_three_rounds` has the earlier queries. |
| The error of the instance credentials | Any text without the cause passed. | The exact text |

## Looser, as the cost of a fix

These are not restored, since the fixes stay.

| Test | Before | After | Fix |
|---|---|---|---|
| Cold queries of 20,000 rows | 16 GETs, 2 MB | 22 GETs, 4 MB | Verified vector search |
| Rounds behind an ordered copy | 2 | 3 in a tenth of the queries | The same |
| Head reads in a burst of cold queries | 1 | 2 | Monotonic strong reads |
| Warm queries without storage requests | After one query | After two, and 1 s | The same |
| A replica with a slow owner | 300 ms | 525 ms; 300 is an expected failure | The same |
| The wait in `joining_node_answers_without_storage` | 200 ms | 320 ms | The same commit; the review did not confirm the need |
| Requests of a creation | 3 | 6, with the same share of retries | Head records and confirmed markers |

## The old test was wrong, or the new one is as strict

- Tests asserted bugs: a tokenizer change reset `max_token_length`, stalled bodies kept their memory, an unsigned peer request passed,
  and a copy was not read back. The reference model changed with the fixes of prefixes, long tokens and missing scores.
- The tests of close tracking went with the exemption that they tested (`check-1`). `NoReplay` has its earlier rule.
- The recovery check (`check-2`) and the recall floor (`check-4`) are at least as strict as before they were weakened.
- The conditional retry uses two namespaces, since equal bodies in one now count as possible retries. It still covers both routes.
- The simulation permits overwrites of the branch index, head records and marker confirmations, which are mutable by design.
- `node-loss` only gained checks (`check-5`). It accepts a 410 of a pinned read also without a fault, and its record has no replicas.
  The workload of `experiments/history-check` has a namespace with replicas.
