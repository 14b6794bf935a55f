# The test of throttled writes depended on its seed

- **Found by** running the workload of `throttling_loses_no_write_and_sequential_names_spread_evenly` with other seeds.
- **Symptom:** with a fifth of all attempts throttled at random, 2 of 10 seeds refused writes with a 429: 85 and 9 of 10,000. No acknowledged write was lost.
- **Cause:** the test required that no write is refused, but a throttled node refuses work beyond about a second of queue. A bucket's window settles where a quarter of the
  attempts are throttled, so at a fifth it grows slowly and fluctuates. The test's 200 writes can then gather on one node, and exceed its limit.
- **Wrong guess:** that the window's fluctuation alone causes the refusals. With half steps from 16 to 32 requests, 1 of 20 seeds failed. With half steps from 16 on, 22 of 60 failed.
  That variant, and one from 4 to 32, also broke `limit_serves_answered_queries_and_every_lease`. The limiter is unchanged.
- **Fix:** the test keeps its workload, and repeats a write after a 429. It permits no other error, and refusals for under 5% of the writes. It now also checks that no refused write applied.
  In 40 seeds, at most 24 writes were refused.
