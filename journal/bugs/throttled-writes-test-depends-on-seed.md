# Light throttling refused first writes

- **Found by** running the workload of `throttling_loses_no_write_and_sequential_names_spread_evenly` with other seeds.
- **Symptom:** with a fifth of all attempts throttled at random, 4 of 20 seeds refused 6 to 85 of 10,000 writes with a 429. No acknowledged write was lost.
  97124eb refused none in 40 seeds, so this was a regression.
- **Cause:** since fb54a28, a creation sends three reads instead of one, which takes a node above 32 reads in flight. Each 503 cut the bucket's window to its usage at that instant, or to 32.
  While the lease is throttled, a success adds only a third of a request. So the window had no margin, and was at 19 to 28 in the logged refusals. Its queue then exceeded a second of work.
- **Fix** (`limiter.rs`): after the first 2 s of throttling, a 503 keeps up to 32 unused requests above the usage. A window with a queue has none, so an overload settles as before.
- **Cost:** a burst can send up to 32 more requests to a partition that throttles lightly.
- **Tests:** that test, with its original seed and assertions, and `throttling_refuses_no_write_with_other_seeds` with the four seeds that failed. With the fix, 40 seeds refuse no write, and the workload takes about 22 s of virtual time instead of 26.

## Failed attempts

| Attempt | Result |
|---|---|
| Half steps from 16 to 32 requests; from 16 on | 1 of 20 seeds failed; 22 of 60 |
| Half steps from 16 on, or from 4 to 32 | Broke `limit_serves_answered_queries_and_every_lease` |
| b189448: the test repeats a write after a 429 | A weaker test and no fix, so it is reverted |
| The margin from the first 503 on, or twice the usage | No refusal in 30 seeds each, but an admitted query of `limit_serves_answered_queries_and_every_lease` timed out |
| A queue limit that follows the window's size | Broke that test and `short_queue_refuses_queries_only_while_the_store_throttles` |
