# A backlog of deletions and recreations ends in 503s instead of 429s

- **Found by** the independent test of [the fix for stale writes](stale-writes-deadlock-on-parsed-bodies.md). It also occurs without that fix.
- **Symptom.** Within 2 s, 70 deletions of one namespace alternated with 70 upserts. In two trials, 32 and 34 got a 503, over a third of them with `unknown_outcome`.
  With 40 of each, all committed in order within 8.6 s. 0.2.0 reorders them, and answers in 1 s.
- **Probable cause.** A recreation needs the deletion's swap to have committed, so about four pairs commit each second. The others wait outside the commit queue, whose delay limit refuses a backlog.
- **Open.** No fix was attempted: only availability is affected. An engine test with the same requests did not show the 503s.
- **Test.** The expected failure `tests/faults/backlog_of_recreations_reaches_deadline.py`.
