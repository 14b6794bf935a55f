# A backlog of deletions and recreations ended in 503s instead of 429s

- **Found by** the independent test of [the fix for stale writes](stale-writes-deadlock-on-parsed-bodies.md). It also occurs without that fix.
- **Symptom.** Within 2 s, 70 deletions of one namespace alternated with 70 upserts. In two trials, 32 and 34 got a 503, over a third of them with `unknown_outcome`.
  With 40 of each, all committed in order within 8.6 s. 0.2.0 reorders them, and answers in 1 s.
- **Cause.** A recreation needs the deletion's swap to have committed, so a group commits one pair and returns the other writes. Each return restarted their time in the commit queue
  and their wait for earlier writes, so neither limit refused them.
- **Fix.** A write's first wait reserves a quarter of its remaining time, up to 2 s. If it is returned within that reserve while an earlier write is unresolved, it gets a 429.
- **Cost.** A few writes that would have committed in their last 2 s get the 429 too.
- **Tests.** `backlog_of_deletions_and_recreations_is_refused_before_its_deadline`, `tests/faults/backlog_of_recreations_reaches_deadline.py`.
