# A backlog of deletions and branches ended in 503s

- **Found by** the independent test of [the fix for recreations](backlog-of-recreations-reaches-deadline.md).
- **Symptom.** Within 2 s, 70 deletions of one namespace alternated with 70 branches into it. 36 to 48 got a 503.
- **Cause.** Each deletion made all prepared branches stale. They contended for the source's branch index, where no check of the backlog runs.
- **Fix** (`lifecycle/branch.rs`). A branch waits for earlier writes before each attempt, and gets a 429 after 70% of its remaining time.
- **Failed attempt.** Waiting only after a stale attempt left 14 503s.
- **Cost.** A branch no longer prepares while it waits. Behind a slow write it gets the 429, instead of overtaking that one.
- **Test.** `backlog_of_deletions_and_branches_is_refused_before_its_deadline`.
