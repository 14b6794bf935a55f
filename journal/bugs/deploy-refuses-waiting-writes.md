# A deploy gave waiting writes 429s

- **Found by** an independent test of the [order of writes](loss-8-abandoned-write.md).
- **Symptom.** Writes that waited behind a slow one were refused when their owner drained.
- **Cause.** The former owner kept them while the next one committed newer writes, which overtook them.
- **Fix.** Each step before the commit ends within 100 ms of a move. A node that returns a write older than 200 ms delays the next tenure by 400 ms, so that it arrives first.
- **Cost.** Such a handover pauses the writes of its slots for 400 ms more.
- **Tests.** `deploy_does_not_fail_the_writes_that_wait_behind_a_slow_one`.
